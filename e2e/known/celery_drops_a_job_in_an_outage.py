"""An outage begins after a Celery worker has popped a job, and before it notes that. The note gets an error, and the job is dropped."""

import pathlib
import subprocess
import sys
import time

import rig

addrs = rig.hosts(1)
(node,) = rig.cluster(addrs)
gateway, _ = rig.gateway(addrs)


def strike(data):
    if b"ZADD" in data and b"unacked_index" in data:
        rig.kill(node)


def submit(name):
    subprocess.run([sys.executable, "-c", f"import app; app.touch.delay('{name}')"], cwd=rig.DIR, check=True)
    return pathlib.Path(rig.DIR, name)


rig.proxy(rig.address(100), gateway, strike)
pathlib.Path(rig.DIR, "app.py").write_text(f"""import celery
app = celery.Celery(broker='redis://{rig.address(100)}/1')
app.conf.broker_channel_error_retry = True
@app.task(name='touch')
def touch(name): open(name, 'w')
""")
rig.spawn("worker", sys.executable, "-m", "celery", "-A", "app", "worker", "-c", 1, cwd=rig.DIR)
first = submit("first")
rig.need(rig.until(lambda: node.poll() is not None, 30), "the worker took no job")
time.sleep(5)
rig.serve("n0", addrs[0])
rig.need(rig.until(lambda: rig.answers(gateway, "SET", "k", 1), 20), "the node did not come back")
rig.need(rig.until(submit("second").exists, 40), "the worker did not go on")
conn = rig.Conn(gateway)
conn("SELECT", 1)
kept = conn("LLEN", "celery") + conn("HLEN", "unacked")
rig.finish(not first.exists() and not kept, f"the job has run: {first.exists()}; jobs in the queue or noted: {kept}")
