"""What these cases share."""

import contextlib
import itertools
import subprocess
import sys
import time

import rig

CONTROL = "--control" in sys.argv


def members(addrs, partition=0):
    row = rig.status(addrs)["partitions"][partition]
    return [int(name[1:]) for name in [row["active"], *row["replicas"]]]


def archiver(addrs, dest, *flags):
    return rig.spawn("archiver", rig.BATON, "archive", dest, "--every", "200ms", *flags, "--addr", ",".join(addrs))


def await_mark(addrs, seconds=40):
    """Waits for a mark that was begun after now."""
    since = time.time()

    def age():
        return min((a["age_seconds"] for a in rig.status(addrs).get("archives", []) if a.get("marked")), default=1e9)

    return rig.until(lambda: age() < time.time() - since - 0.5, seconds)


_numbers = itertools.count()


def restore(dest, *flags):
    """Restores onto one new node, and gives the command's result and the node's address."""
    number = next(_numbers)
    addr = rig.address(100 + number)
    rig.serve(f"r{number}", addr)
    return rig.baton([addr], "restore", dest, *flags), addr


@contextlib.contextmanager
def dropping(*matches):
    """Drops the packets that nft's expressions match, in the case's own network."""
    rules = "".join(f"{match} drop; " for match in matches)
    table = "table inet cut { chain out { type filter hook output priority 0; " + rules + " }; }"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    yield
    subprocess.run(["nft", "delete table inet cut"], check=True)
