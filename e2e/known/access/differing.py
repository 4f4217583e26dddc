"""Three nodes and a gateway, each with a users file of its own."""

import functools
import pathlib
import signal

import rig

addrs, front, nodes = rig.hosts(3), rig.address(200), {}


def write_users(name, line):
    path = pathlib.Path(rig.DIR, f"{name}.users")
    path.write_text(f"ops all ops-pw\n{line}\n")
    return "--users-file", path


def reload(name, line):
    write_users(name, line)
    nodes[name].send_signal(signal.SIGHUP)
    rig.need(rig.until(lambda: "reloaded" in rig.log_of(name), 5), "no reload")


def login(user):
    conn = rig.Conn(front, 5)
    conn("AUTH", user, f"{user}-pw")
    return conn


def serves():
    try:
        return login("ops")("DBSIZE") == 0
    except (OSError, rig.Refused):
        return False


def start(line):
    password = pathlib.Path(rig.DIR, "ops")
    password.write_text("ops-pw")
    rig.baton = functools.partial(lambda plain, *args: plain(*args, "--user", "ops", "--password-file", str(password)), rig.baton)
    for i, addr in enumerate(addrs):
        nodes[f"n{i}"] = rig.serve(f"n{i}", addr, *write_users(f"n{i}", line))
    rig.must(addrs, "init", "--partitions", 16)
    rig.need(rig.settled(addrs), "no cluster")
    rig.spawn("gateway", rig.BATON, "gateway", "--listen", front, "--addr", ",".join(addrs), "--workers", 1, *write_users("gateway", line))
    rig.need(rig.until(serves, 20), "no gateway")
