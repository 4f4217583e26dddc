"""After its SCAN has met an outage, phpredis 5.3 gets every reply one late."""

import subprocess

import rig

SOURCE = """$r = new Redis(); $r->connect($argv[1], (int)$argv[2]);
$r->set('a', 'value of a'); $r->set('b', 'value of b'); echo "ready\n"; fgets(STDIN);
$it = null; $r->scan($it); echo "failed\n"; fgets(STDIN);
try { $r->get('a'); } catch (Exception $e) {}
echo $r->get('b');"""


def case(server: rig.Single) -> tuple[bool, str]:
    php = rig.spawn("php", "php", "-r", SOURCE, *server.addr.split(":"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    php.stdout.readline()
    with server.outage():
        print(file=php.stdin, flush=True)
        php.stdout.readline()
    got = php.communicate("\n", timeout=30)[0]
    rig.need(got.startswith("value"), f"php gave {got!r}")
    return not got.startswith("value of b"), f"GET b gave the {got}"


rig.compare_single(case)
