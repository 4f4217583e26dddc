"""After its EXEC has met an outage, phpredis 5.3's cluster client gets every reply one late."""

import signal
import subprocess
import time

import rig

SOURCE = """$r = new RedisCluster(NULL, [$argv[1]]);
for ($i = 0; $i < 10; $i++) $r->set("k$i", $i);
echo "ready\n"; fgets(STDIN);
try { $r->multi()->incr('{a}n')->incr('{a}m')->expire('{a}n', 100)->exec(); } catch (Exception $e) {}
fgets(STDIN); $wrong = 0;
for ($i = 0; $i < 10; $i++) try { $wrong += $r->get("k$i") !== "$i"; } catch (Exception $e) {}
echo $wrong;"""

addrs = rig.hosts(3)
nodes = rig.cluster(addrs)
rig.gateway(addrs, "--cluster-listen", rig.address(202))
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
php = subprocess.Popen(["php", "-d", "error_reporting=0", "-r", SOURCE, rig.address(202)], **pipes)
php.stdout.readline()
for node in nodes:
    node.send_signal(signal.SIGSTOP)
print(file=php.stdin)
time.sleep(3)
for node in nodes:
    node.send_signal(signal.SIGCONT)
rig.need(rig.settled(addrs), "the cluster did not come back")
wrong = int(php.communicate("\n", timeout=90)[0])
rig.finish(wrong, f"{wrong} of 10 GETs gave a wrong value")
