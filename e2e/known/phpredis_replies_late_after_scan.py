"""After its SCAN has met an outage, phpredis 5.3 gets every reply one late."""

import signal
import subprocess
import time

import rig

SOURCE = """$r = new Redis(); $r->connect($argv[1], (int)$argv[2]);
$r->set('a', 'value of a'); $r->set('b', 'value of b'); echo "ready\n"; fgets(STDIN);
$it = null; $r->scan($it); fgets(STDIN);
try { $r->get('a'); } catch (Exception $e) {}
echo $r->get('b');"""

addrs = rig.hosts(3)
nodes = rig.cluster(addrs)
gateway, _ = rig.gateway(addrs)
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
php = subprocess.Popen(["php", "-r", SOURCE, *gateway.split(":")], **pipes)
php.stdout.readline()
for node in nodes:
    node.send_signal(signal.SIGSTOP)
print(file=php.stdin)
time.sleep(3)
for node in nodes:
    node.send_signal(signal.SIGCONT)
rig.need(rig.settled(addrs), "the cluster did not come back")
got = php.communicate("\n", timeout=30)[0]
rig.need(got.startswith("value"), f"php gave {got!r}")
rig.finish(not got.startswith("value of b"), f"GET b gave the {got}")
