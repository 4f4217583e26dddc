"""The cluster is down for longer than the gateway's timeout. A Celery worker exits, where it would wait for a Redis."""

import pathlib
import sys

import rig

addrs = rig.hosts(1)
nodes = rig.cluster(addrs)
gateway, _ = rig.gateway(addrs)
pathlib.Path(rig.DIR, "app.py").write_text(f"import celery\napp = celery.Celery(broker='redis://{gateway}/1')\n")
worker = rig.spawn("worker", sys.executable, "-m", "celery", "-A", "app", "worker", "-c", 1, cwd=rig.DIR)
conn = rig.Conn(gateway)
rig.need(rig.until(lambda: b"cmdstat_brpop" in conn("INFO", "commandstats"), 30), "the worker did not start")
rig.kill(*nodes)
rig.finish(rig.until(lambda: worker.poll() is not None, 30), f"the worker's exit status is {worker.poll()}")
