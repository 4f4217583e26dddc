"""One of a partition's three nodes is down. Writes are acknowledged, though only two copies have them."""

from rig import *

addrs = hosts(3)
nodes = cluster(addrs, partitions=1)
addr = gateway(addrs, "--timeout", "10s")[0]
kill(nodes[(active(addrs) + 1) % 3])
reply = Conn(addr, 20).ask("SET", "seat", "ada")
finish(reply == b"OK", f"SET gave {reply}")
