"""A connection has a WATCH through a handover. Scripts that it and its pool load then are unknown to each other."""

import signal

import rig

addrs = rig.hosts(3)
rig.cluster(addrs)
addr, supervisor = rig.gateway(addrs, "--supervise", "--handover", f"{rig.DIR}/h")
tx, pool = rig.Conn(addr), rig.Conn(addr)
tx("WATCH", "{s}seat")

supervisor.send_signal(signal.SIGUSR2)
rig.need(rig.until(lambda: "retired" in rig.log_of("gateway200"), 10), "no handover")
there = pool.ask("EVALSHA", tx("SCRIPT", "LOAD", "return 1"), 1, "k")
sha = pool("SCRIPT", "LOAD", "return redis.call('SET', KEYS[1], 'sold')")
tx.send(("MULTI",), ("INCR", "{s}paid"), ("EVALSHA", sha, 1, "{s}seat"), ("EXEC",))
replies = [tx.read() for _ in range(4)]
rig.finish(
    "NOSCRIPT" in f"{there}{replies}",
    f"the pool got {there!r}; the transaction got {replies}, and left {pool('MGET', '{s}paid', '{s}seat')}",
)
