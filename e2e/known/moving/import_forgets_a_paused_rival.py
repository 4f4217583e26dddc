#!/usr/bin/env python3
"""A detached replica takes writes beside its old primary. Once it is silent for 2 s, a stopping import exits with 0."""

import signal
import time

import cutover
import rig

addrs, baton = cutover.cluster()
redis = cutover.Redis("Valkey")
rival = cutover.Redis("Valkey", "replicaof " + redis.addr.replace(":", " "), host=202)
rig.need(rig.until(lambda: b"master_link_status:up" in rival.conn("INFO"), 20), "the replica did not start")
importing = cutover.start_import(addrs, redis)
rival.conn.load([("REPLICAOF", "NO", "ONE"), ("SET", "x", 1)])
redis.conn("SET", "y", 1)
time.sleep(1)
importing.terminate()
time.sleep(1)
if not cutover.CONTROL:
    rival.process.send_signal(signal.SIGSTOP)
time.sleep(3)
rival.process.send_signal(signal.SIGCONT)
time.sleep(1)
rig.finish(
    importing.poll() == 0 and not baton("EXISTS", "x"),
    f"the import's exit code is {importing.poll()}, and Baton's x is {baton('GET', 'x')}",
)
