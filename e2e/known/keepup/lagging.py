"""What the cases of an archive or a standby that falls behind share."""

import datetime
import math
import queue

from rig import *

CONTROL = "--control" in sys.argv
EAST, WEST = hosts(4), [address(i) for i in range(11, 15)]
PARTITIONS = 1024
DELAYED = 701  # the group whose connections pass through delay's proxy


def nodes(prefix, addrs):
    """Starts nodes that a busy machine does not fail over."""
    started = [
        serve(f"{prefix}{i}", addr, "--failure-timeout", "2s", "--history-budget", "4GiB", "--memory-limit", "4GiB")
        for i, addr in enumerate(addrs)
    ]
    need(until(lambda: all(answers(addr, "PING") for addr in addrs), 30), "the nodes did not start")
    return started


def primary(*init):
    nodes("n", EAST)
    must(EAST, "init", "--partitions", PARTITIONS, *init)
    need(settled(EAST, 60), "the cluster did not form")


def standby(**how):
    """Returns the standby's nodes and the shipper."""
    started = nodes("w", WEST)
    shipper = spawn("shipper", BATON, "standby", "--addr", ",".join(EAST), "--peer", ",".join(WEST), **how)
    need(until(lambda: (standby_age() or 99) < 2, 60), "the standby was not loaded")
    return started, shipper


def standby_age():
    """Goes by the mark's time, since both regions have one clock here."""
    reign = status(WEST).get("reign") or {}
    if reign.get("mode") == "standby" and "mark" in reign:
        return time.time() - datetime.datetime.fromisoformat(reign["mark"]).timestamp()


def onsale(rate, seconds, *flags):
    how = ("--mix", "sections", "--keys", 100000, "--consumers", 0, "--probe=false", "--threads", 1)
    return spawn("load", BATON, "bench", "onsale", "--addr", ",".join(EAST), "--rate", rate, "--duration", f"{seconds}s", *how, *flags)


def changes():
    return sum(p["seq"] for p in status(EAST)["partitions"])


def read_mb(process):
    return int(re.search(r"rchar: (\d+)", open(f"/proc/{process.pid}/io").read())[1]) / 1e6


def delay(round_trip, bytes_a_second=math.inf):
    """Gives the connections of processes in the group DELAYED a round trip, in seconds by the node's address, and a shared link."""
    port, lock, free_at = 31000, threading.Lock(), {"in": 0, "out": 0}
    rule = f"meta skgid {DELAYED} tcp dport {PORT} dnat to :{port}"
    subprocess.run(["nft", f"table ip delay {{ chain out {{ type nat hook output priority -100; {rule}; }}; }}"], check=True)

    def relay(source, sink, seconds, way):
        parts = queue.Queue(64)

        def send():
            with contextlib.suppress(OSError):
                while part := parts.get():
                    time.sleep(max(0, part[0] - time.time()))
                    sink.sendall(part[1])
                sink.shutdown(socket.SHUT_RDWR)

        background(send)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                with lock:
                    sent = free_at[way] = max(free_at[way], time.time()) + len(data) / bytes_a_second
                parts.put((sent + seconds, data))
        parts.put(None)

    def accept(addr):
        server = socket.create_server((addr.split(":")[0], port))
        while True:
            with contextlib.suppress(OSError):
                ends = server.accept()[0], Conn(addr, None).sock
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                background(relay, *ends, round_trip(addr) / 2, "out")
                background(relay, *reversed(ends), round_trip(addr) / 2, "in")

    for addr in EAST + WEST:
        background(accept, addr)
    return {"group": DELAYED}
