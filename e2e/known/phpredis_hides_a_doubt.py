"""phpredis's cluster client returns false for a write that got UNKNOWN and may have run, as it does for one that was refused."""

import signal
import subprocess

import rig

SOURCE = """$r = new RedisCluster(null, [$argv[1]], 5, 30); $r->incr('n'); echo "ready\n"; fgets(STDIN);
try { echo var_export($r->incr('n'), true), ' ', $r->getLastError(); } catch (Exception $e) { echo 'an exception'; }"""

addrs = rig.hosts(3)
nodes = rig.cluster(addrs, partitions=1)
gateway, _ = rig.gateway(addrs)
active = rig.active(addrs)
php = rig.spawn("php", "php", "-r", SOURCE, addrs[active], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
rig.need(php.stdout.readline() == "ready\n", "php did not start")
replicas = nodes[:active] + nodes[active + 1 :]
for node in replicas:
    node.send_signal(signal.SIGSTOP)
result = php.communicate("\n", timeout=60)[0]
for node in replicas:
    node.send_signal(signal.SIGCONT)
rig.need(rig.until(lambda: rig.answers(gateway, "GET", "n"), 30), "the cluster did not come back")
rig.finish(result.startswith("false UNKNOWN"), f"the second INCR gave {result:.13}, and the count is {int(rig.Conn(gateway)('GET', 'n'))}")
