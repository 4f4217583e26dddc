"""In database 0, phpredis 5.3 waits out its read timeout if its EXEC meets an outage."""

import signal
import subprocess
import time

import rig

SOURCE = """$r = new Redis(); $r->connect($argv[1], (int)$argv[2], 1, null, 0, 8);
try { $r->multi()->incr('n')->exec(); } catch (Exception $e) { echo $e->getMessage(); }"""

addrs = rig.hosts(3)
nodes = rig.cluster(addrs)
gateway, _ = rig.gateway(addrs)
rig.Conn(gateway)("INCR", "n")
for node in nodes:
    node.send_signal(signal.SIGSTOP)
began = time.time()
php = subprocess.run(["php", "-r", SOURCE, *gateway.split(":")], capture_output=True, text=True, check=True)
took = time.time() - began
rig.finish(took > 6, f"exec() took {took:.1f} s, and gave {php.stdout!r}")
