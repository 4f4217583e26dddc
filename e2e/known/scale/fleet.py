"""Larger clusters for the cases beside this file: zones, cuts, narrow networks, pauses, and a steady writer."""

import collections
import datetime
import glob
import json
import os
import re
import signal
import subprocess
import sys
import time

import rig
from rig import *

CONTROL = "--control" in sys.argv
nodes = {}


def sh(command, stdin=None):
    result = subprocess.run(command, shell=True, input=stdin, text=True, capture_output=True, check=False)
    need(result.returncode == 0, f"{command}: {result.stderr[:200]}")


def in_memory(sparse=False):
    """Puts the folders in memory. In a sparse ext4 there, a journal takes only what has been written to it."""
    sh(f"mount -t tmpfs -o size=20G none {DIR}")
    os.mkdir(f"{DIR}/d")
    if sparse:
        sh(
            f"cd {DIR} && truncate -s 400G img && mkfs.ext4 -q -O ^has_journal -T largefile img && mount -o loop,discard,noinit_itable img d"
        )


def addr(i):
    return f"127.20.{43 + i // 200}.{i % 200 + 1}:{PORT}"


def ip(i):
    return addr(i).split(":")[0]


def start(i, *flags, zone=None, machine=None, before=()):
    """Each node runs in a group of its own, so that nft can tell its packets."""
    where = (
        "--dir",
        f"{DIR}/d/n{i}",
        "--name",
        f"n{i}",
        "--machine",
        machine or f"m{i}",
        "--listen",
        addr(i),
        *(("--zone", zone) if zone else ()),
    )
    usual = ("--workers", 1, "--journal-size", "128MiB", "--history-budget", "64MiB", "--memory-limit", "1GiB", "--log-format", "json")
    nodes[i] = spawn(f"n{i}", *before, BATON, "serve", *where, *usual, *flags, group=5000 + i, env={**os.environ, "GOMAXPROCS": "2"})


def form(count, *flags, partitions=1024, zone=lambda i: f"z{i % 3}", init=(), seconds=90, before=lambda i: ()):
    for i in range(count):
        start(i, *flags, *(("--join", addr(0)) if i else ()), zone=zone(i), before=before(i))
    need(until(lambda: baton([addr(0)], "init", "--nodes", count, "--partitions", partitions, *init).returncode == 0, 20), "init failed")
    need(calm(count, seconds), "the cluster did not form")


def look(*through):
    return status([addr(i) for i in through or sorted(i for i, p in nodes.items() if p.poll() is None)[:3]])


def calm(count, seconds=60):
    def test():
        s = look()
        time.sleep(0.3)
        return s.get("settled") and sum(n["up"] for n in s["nodes"]) == count

    return until(test, seconds)


def number(name):
    return int(name[1:])


def nft(rules):
    sh(
        "nft -f -",
        "table inet cut\ndelete table inet cut\ntable inet cut { chain out { type filter hook output priority 0; "
        + "".join(r + "; " for r in rules)
        + "}; }",
    )


def between(some, others):
    """Rules that drop what these nodes send to those, on connections that they have dialled."""
    return f"meta skgid {{ {', '.join(str(5000 + i) for i in some)} }} ip daddr {{ {', '.join(ip(i) for i in others)} }} drop"


def narrow(rates):
    """Limits what each of these nodes sends, in kbit/s."""
    sh("ip link set lo mtu 9000 gso_max_size 9000; tc qdisc add dev lo root handle 1: htb")
    sh(
        "tc -b -",
        "".join(f"class add dev lo parent 1: classid 1:{i + 1:x} htb rate {rate}kbit quantum 9000\n" for i, rate in rates.items()),
    )
    rules = "".join(f'meta skgid {5000 + i} meta priority set "1:{i + 1:x}"; ' for i in rates)
    sh("nft -f -", "table inet narrow { chain out { type filter hook output priority 1; " + rules + "}; }")


def stutter(i, stopped, running, before=()):
    """Stops a node again and again, until the function that it returns is called."""
    code = f"import os, time\nwhile True: os.kill({nodes[i].pid}, 19); time.sleep({stopped}); os.kill({nodes[i].pid}, 18); time.sleep({running})"
    process = subprocess.Popen([*map(str, before), sys.executable, "-c", code])

    def end():
        kill(process)
        nodes[i].send_signal(signal.SIGCONT)

    return end


def events(since=0, match="."):
    """The nodes' log lines, in order of time."""
    found = []
    for path in glob.glob(f"{DIR}/n*.log"):
        for line in log_of(os.path.basename(path)[:-4]).splitlines(keepends=True):
            if line.startswith("{") and line.endswith("}\n") and re.search(match, (e := json.loads(line))["msg"]):
                e["t"], e["by"] = (
                    datetime.datetime.fromisoformat(re.sub(r"(\.\d{6})\d+", r"\1", e.pop("time")).replace("Z", "+00:00")).timestamp(),
                    os.path.basename(path)[:-4],
                )
                if e["t"] >= since:
                    found.append(e)
    return sorted(found, key=lambda e: e["t"])


def show(since, match=".", most=60):
    for e in events(since, match)[:most]:
        rest = " ".join(f"{k}={str(v)[:70]}" for k, v in e.items() if k not in ("t", "by", "msg", "level", "node"))
        print(f"{e['t'] - since:7.3f} {e['by']} {e['msg']} {rest}", flush=True)


def keys_of(partitions):
    keys, i = {}, 0
    while len(keys) < partitions:
        keys.setdefault(rig.binascii.crc_hqx(b"k%d" % i, 0) % 16384 * partitions // 16384, f"k{i}")
        i += 1
    return keys


class Writer:
    """A connection for each key, which increments it through a gateway every so often."""

    def __init__(self, gateway, keys, pause=0.05):
        self.log, self.on = [], True
        self.threads = [background(self.write, gateway, key, pause) for key in keys]

    def write(self, gateway, key, pause):
        conn = Conn(gateway, 60)
        while self.on:
            began = time.time()
            reply = conn.ask("INCR", key)
            self.log.append((key, began, time.time(), str(reply).split()[0] if isinstance(reply, Refused) else "ok"))
            time.sleep(pause)

    def end(self):
        self.on, self.ended = False, time.time()
        for thread in self.threads:
            thread.join()

    def replies(self, since=0):
        return dict(collections.Counter(kind for _, began, _, kind in self.log if began >= since))

    def longest_outage(self, since):
        """The longest time in which some key took no write."""
        last, longest = {key: since for key, *_ in self.log}, 0
        for key, _, at, kind in self.log:
            if kind == "ok" and at > since:
                longest, last[key] = max(longest, at - last[key]), at
        return max(longest, self.ended - min(last.values()))
