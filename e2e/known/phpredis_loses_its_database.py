"""phpredis 5.3 waits out its read timeout if its EXEC meets an outage, and then goes on in database 0."""

import subprocess

import rig

SOURCE = """$r = new Redis(); $r->connect($argv[1], (int)$argv[2], 1, null, 0, 5);
$r->select(2); $r->set('owner', 'database 2'); $r->multi()->incr('n'); echo "ready\n"; fgets(STDIN);
try { $r->exec(); } catch (Exception $e) {}
echo "failed\n"; fgets(STDIN); echo $r->get('owner');"""


def case(server: rig.Single) -> tuple[bool, str]:
    rig.Conn(server.addr)("SET", "owner", "database 0")
    php = rig.spawn("php", "php", "-r", SOURCE, *server.addr.split(":"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    php.stdout.readline()
    with server.outage():
        print(file=php.stdin, flush=True)
        php.stdout.readline()
    owner = php.communicate("\n", timeout=30)[0]
    rig.need(owner.startswith("database"), f"php gave {owner!r}")
    return owner != "database 2", f"having selected database 2, phpredis read the key of {owner}"


rig.compare_single(case)
