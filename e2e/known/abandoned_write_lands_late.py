"""A client gives a write up, and writes again on a new connection. The network then delivers the first."""

import rig

addrs = rig.hosts(1)
rig.cluster(addrs)
old, new = rig.Conn(addrs[0]), rig.Conn(addrs[0])
request = rig.encode(("SET", "seat", "ann"))
old.sock.sendall(request[:-1])  # the last packet, and the close behind it, are delayed
new("SET", "seat", "bob")
old.sock.sendall(request[-1:])
old.close()
rig.until(lambda: new("GET", "seat") != b"bob", 5)
seat = new("GET", "seat")
rig.finish(seat != b"bob", f"after the newer write was acknowledged, the seat is {seat}")
