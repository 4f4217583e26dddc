"""A node freezes. Its partition is failed over, but a client that is connected to it gets neither a reply nor an error."""

from rig import *

addrs = hosts(3)
nodes = cluster(addrs, partitions=1)
first = active(addrs)
client, others = Conn(addrs[first], 5), addrs[:first] + addrs[first + 1 :]
client("SET", "k", 1)
nodes[first].send_signal(signal.SIGSTOP)
need(until(lambda: any(answers(addr, "GET", "k") for addr in others), 20), "it was not failed over")
try:
    finish(False, f"GET gave {client.ask('GET', 'k')}")
except TimeoutError:
    finish(True, "GET got no reply in 5 s, though another node served the key")
