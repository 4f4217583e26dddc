#!/usr/bin/env python3
"""One node has replaced a user's password. A transaction across partitions still reads its keys with the old one."""

import guarded
import rig

addrs, front, processes = guarded.start("shop data shop-pw")
guarded.reload({"n0": processes["n0"]}, "shop data another-pw")
keys = {rig.active(addrs, p): rig.key_of(p, 16) for p in range(16)}
guarded.login(front, "ops")("SET", keys[0], "secret")
shop = guarded.login(front, "shop")
rig.need(isinstance(shop.ask("GET", keys[0]), rig.Refused), "the node does not refuse it")
reply = shop.ask("MGET", keys[1], keys[0])
rig.finish(reply == [None, b"secret"], f"GET was refused, and MGET gave {reply}")
