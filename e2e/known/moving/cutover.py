"""What the cases of moving in share: a Redis with a file of settings, and the manual's steps."""

import os
import signal
import sys

import rig

CONTROL = "--control" in sys.argv
SERVERS = {"Valkey": "valkey-server", "Redis": os.environ["REDIS_SERVER"]}
os.environ["BATON_REDIS_PASSWORD"] = "secret"


class Redis:
    def __init__(self, kind, *settings, host=201):
        self.kind, self.addr, self.name = kind, rig.address(host), f"redis{host}"
        self.dir, self.url = f"{rig.DIR}/{self.name}", f"redis://baton@{self.addr}"
        os.makedirs(self.dir)
        ip = self.addr.split(":")[0]
        usual = (
            f"bind {ip}",
            f"bind-source-addr {ip}",
            f"port {rig.PORT}",
            f"dir {self.dir}",
            "protected-mode no",
            'save ""',
            "repl-diskless-sync-delay 0",
        )
        with open(f"{self.dir}/redis.conf", "w") as file:
            file.write("\n".join((*usual, *settings, "")))
        self.start()
        self.conn("ACL", "SETUSER", "baton", "on", ">secret", "~*", "+@all")
        self.conn("CONFIG", "SET", "maxmemory-policy", "noeviction")

    def start(self):
        self.process = rig.spawn(self.name, SERVERS[self.kind], f"{self.dir}/redis.conf")
        rig.need(rig.until(lambda: rig.answers(self.addr, "DBSIZE"), 20), f"{self.kind} did not start")
        self.conn = rig.Conn(self.addr, 60)

    def lock(self):
        self.conn("ACL", "SETUSER", "default", "-@write", *(("-vadd", "-vrem", "-vsetattr") if self.kind == "Redis" else ()))


def start_import(addrs, redis, *flags):
    log = f"import-{redis.name}"
    open(f"{rig.DIR}/{log}.log", "w").close()
    process = rig.spawn(log, rig.BATON, "import", *flags, redis.url, "--addr", ",".join(addrs))
    rig.need(rig.until(lambda: "msg=following" in rig.log_of(log) or process.poll() is not None, 60), "the import did not load")
    return process


def end_import(process, redis):
    """Returns its exit code and last line."""
    process.send_signal(signal.SIGTERM)
    return process.wait(100), last(rig.log_of(f"import-{redis.name}"))


def catch_up(addrs, redis, *flags, start="now"):
    """Runs the way back with --until now, and returns its exit code and last line."""
    done = rig.baton(addrs, "follow", "--name", f"back-{redis.name}", "--from", start, "--redis", redis.url, "--until", "now", *flags)
    return done.returncode, last(done.stderr)


def verify(addrs, redis, *flags):
    done = rig.baton(addrs, "import", "--verify", *flags, redis.url)
    return done.returncode, (done.stdout + last(done.stderr)).strip()


def last(text):
    return (text.strip().splitlines() or [""])[-1]


def seal(addrs, redis, *flags):
    """Takes steps 2 and 3."""
    importing = start_import(addrs, redis, "--seal", *flags)
    redis.lock()
    code, said = end_import(importing, redis)
    rig.need(code == 0, said)


def cluster():
    """Returns the nodes' addresses, and a connection to a gateway."""
    addrs = rig.hosts(3)
    rig.cluster(addrs)
    return addrs, rig.Conn(rig.gateway(addrs)[0], 60)
