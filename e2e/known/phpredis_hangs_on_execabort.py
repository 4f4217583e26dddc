"""phpredis 5.3 waits out its read timeout when EXEC gets EXECABORT."""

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


def case(server: rig.Single) -> tuple[bool, str]:
    took = float(subprocess.run(["php", "-r", CLIENT, server.addr], check=True, capture_output=True, timeout=60).stdout)
    return took > 4, f"with a read timeout of 5 s, exec() took {took:.1f} s"


rig.compare_single(case)
