"""phpredis 5.3 waits out its read timeout when EXEC gets EXECABORT, as it does with Redis."""

import subprocess

import rig

CLIENT = """
[$host, $port] = explode(':', $argv[1]);
$redis = new Redis();
$redis->connect($host, (int) $port, 5, null, 0, 5);
$redis->multi()->set('k', 1)->rawCommand('GET');
$began = microtime(true);
try { $redis->exec(); } catch (RedisException $e) {}
echo microtime(true) - $began;
"""
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
rig.gateway(addrs)
took = float(subprocess.run(["php", "-r", CLIENT, rig.address(200)], check=True, capture_output=True, timeout=60).stdout)
rig.finish(took > 4, f"with a read timeout of 5 s, exec() took {took:.1f} s")
