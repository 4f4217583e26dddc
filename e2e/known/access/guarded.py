"""A cluster and a gateway with passwords, for the cases of this folder."""

import signal
import sys

import rig

CONTROL = "--control" in sys.argv
USERS, OPS = f"{rig.DIR}/users", f"{rig.DIR}/ops"
LOGIN = ("--user", "ops", "--password-file", OPS)


def write_users(*lines):
    with open(USERS, "w") as file:
        file.write("\n".join(("ops all ops-pw", *lines)) + "\n")


def login(addr, user, timeout=10):
    conn = rig.Conn(addr, timeout)
    conn("AUTH", user, f"{user}-pw")
    return conn


def serves(addr):
    try:
        return login(addr, "ops", 2)("DBSIZE") >= 0
    except (OSError, rig.Refused):
        return False


def start(*users, nodes=3, node=(), gateway=()):
    """Returns the nodes' addresses, the gateway's, and all the processes by the names of their logs."""
    write_users(*users)
    with open(OPS, "w") as file:
        file.write("ops-pw\n")
    plain = rig.baton
    rig.baton = lambda addrs, *args: plain(addrs, *args, *LOGIN)
    addrs, front = rig.hosts(nodes), rig.address(200)
    processes = {f"n{i}": p for i, p in enumerate(rig.cluster(addrs, "--users-file", USERS, *node))}
    flags = ("--listen", front, "--addr", ",".join(addrs), "--workers", 1, "--users-file", USERS, *gateway)
    processes["gateway"] = rig.spawn("gateway", rig.BATON, "gateway", *flags)
    rig.need(rig.until(lambda: serves(front), 20), "the gateway did not start")
    return addrs, front, processes


def reload(processes, *users):
    write_users(*users)
    for name, process in processes.items():
        before = rig.log_of(name).count("reloaded")
        process.send_signal(signal.SIGHUP)
        rig.need(rig.until(lambda name=name, before=before: rig.log_of(name).count("reloaded") > before, 5), f"{name} did not reload")
