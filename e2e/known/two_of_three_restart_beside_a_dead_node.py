"""Of three nodes, one is dead and both others restart together. A majority is connected, with good disks, and nothing serves."""

import rig

addrs = rig.hosts(3)
nodes = rig.cluster(addrs, partitions=1)
gateway, _ = rig.gateway(addrs)
rig.kill(nodes[2])
rig.need(rig.until(lambda: rig.answers(gateway, "SET", "k", 1), 20), "two nodes do not serve")
rig.kill(*nodes[:2])
for i in range(2):
    rig.serve(f"n{i}", addrs[i])
rig.need(rig.until(lambda: all(rig.answers(addr, "PING") for addr in addrs[:2]), 20), "they did not start")
serves = rig.until(lambda: rig.answers(gateway, "GET", "k"), 15)
rig.finish(not serves, f"with two of three nodes up, the controller is {rig.status(addrs[:2]).get('controller')!r}")
