"""Two processes share a way back. One writes to a Redis that has lost a change of the other's, and then says that it has not."""

import os
import signal

import rig

os.environ["BATON_REDIS_PASSWORD"] = "secret"
USERS = ("--user", "baton", "on", ">secret", "~*", "+@all", "--user", "default", "on", "nopass", "~*", "+@all", "-@write")
addrs = rig.hosts(1)
rig.cluster(addrs)
app, keys = rig.Conn(addrs[0]), [rig.key_of(partition, 16) for partition in range(16)]


def keys_written_after_a_loss(host):
    name = f"back{host}"
    addr, valkey = rig.valkey(*USERS, host=host)
    back = ("follow", "--name", name, "--from", "snapshot", "--redis", f"redis://baton@{addr}")
    app.load(("SET", key, "old") for key in keys)
    rig.must(addrs, *back, "--until", "now")
    rig.Conn(addr)("SAVE")
    app("SET", keys[0], "lost")
    rig.must(addrs, *back, "--until", "now")

    other = rig.spawn(name, rig.BATON, *back, "--addr", addrs[0])
    rig.need(rig.until(lambda: "msg=following" in rig.log_of(name), 20), "the other process did not start")
    other.send_signal(signal.SIGSTOP)  # so that it is the slower of the two
    rig.kill(valkey)
    redis = rig.Conn(rig.valkey(*USERS, host=host)[0])
    app.load(("SET", key, "new") for key in keys[1:])
    rig.need("has left Redis as it was" in rig.baton(addrs, *back).stderr, "the way back did not end")
    return redis("MGET", *keys).count(b"new")


# The shares are random, so the loss is in the other's share in half the tries.
written = next(filter(None, map(keys_written_after_a_loss, range(201, 221))), 0)
rig.finish(written, f"it wrote {written} keys before it ended")
