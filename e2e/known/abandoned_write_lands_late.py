"""A client gives a write up, and writes again on a new connection. The network then delivers the first."""

import rig


def case(server: rig.Single) -> tuple[bool, str]:
    old, new = rig.Conn(server.addr), rig.Conn(server.addr)
    request = rig.encode(("SET", "seat", "ann"))
    old.sock.sendall(request[:-1])  # the last packet, and the close behind it, are delayed
    new("SET", "seat", "bob")
    old.sock.sendall(request[-1:])
    old.close()
    rig.until(lambda: new("GET", "seat") != b"bob", 5)
    seat = new("GET", "seat")
    return seat != b"bob", f"after the newer write was acknowledged, the seat is {seat}"


rig.compare_single(case)
