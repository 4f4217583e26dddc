#!/usr/bin/env python3
"""An outage begins just after a Celery worker has popped a job, and outlasts the timeout. The job never runs, and is in no key."""

import pathlib

from rig import *

APP = """import celery, pathlib
app = celery.Celery("app", broker="redis://%s/1")
@app.task(name="sell", acks_late=True)
def sell():
    pathlib.Path("sold").touch()
"""

addrs = hosts(1)
nodes = cluster(addrs)
front, _ = gateway(addrs)
popped = threading.Event()


def sees(data):
    if data.startswith(b"*2\r\n") and b'"task": "sell"' in data and not popped.is_set():
        if "--control" not in sys.argv:
            kill(*nodes)
        popped.set()


proxy(address(100), front, sees)
pathlib.Path(DIR, "app.py").write_text(APP % address(100))
need(spawn("caller", sys.executable, "-c", "import app; app.sell.delay()", cwd=DIR).wait(60) == 0, "the job was not sent")
worker = ("worker", sys.executable, "-m", "celery", "-A", "app", "worker", "-c", 1)
spawn(*worker, cwd=DIR)
need(popped.wait(60), "the job was not popped")
time.sleep(5)
if "--control" not in sys.argv:
    serve("n0", addrs[0])
need(until(lambda: answers(front, "DBSIZE"), 30), "the cluster did not come back")
spawn(*worker, "-n", "second", cwd=DIR)
ran = until(pathlib.Path(DIR, "sold").exists, 15)
conn = Conn(front)
conn("SELECT", 1)
waiting = conn("LLEN", "celery") + conn("HLEN", "unacked")
finish(not ran and not waiting, f"the job has {'' if ran else 'not '}run, and {waiting} are queued or unacknowledged")
