"""phpredis 5.3 waits out its read timeout if its EXEC meets an outage, and then goes on in database 0."""

import signal
import subprocess
import time

import rig

SOURCE = """$r = new Redis(); $r->connect($argv[1], (int)$argv[2], 1, null, 0, 5);
$r->select(2); $r->set('owner', 'database 2'); echo "ready\n"; fgets(STDIN);
try { $r->multi()->incr('n')->exec(); } catch (Exception $e) {}
fgets(STDIN); echo $r->get('owner');"""

addrs = rig.hosts(3)
nodes = rig.cluster(addrs)
gateway, _ = rig.gateway(addrs)
rig.Conn(gateway)("SET", "owner", "database 0")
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
owner = php.communicate("\n", timeout=30)[0]
rig.need(owner.startswith("database"), f"php gave {owner!r}")
rig.finish(owner != "database 2", f"having selected database 2, phpredis read the key of {owner}")
