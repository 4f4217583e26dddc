"""A gateway's links are lost without a word to the nodes, as when a firewall forgets them. PUBLISH then counts its subscriber twice."""

import subprocess

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
addr, gateway = rig.gateway(addrs)
subscriber = rig.Conn(addr)
subscriber("SUBSCRIBE", "news")
sockets = subprocess.check_output(["ss", "-tnH", "state", "established", "dst", addrs[0]], text=True)
ports = ", ".join(line.split()[2].split(":")[1] for line in sockets.splitlines())
publisher = rig.Conn(addrs[0])
rig.need(publisher("PUBLISH", "news", "hello") == 1, "the subscriber is not counted")
rules = f"table ip lost {{ chain input {{ type filter hook input priority 0; tcp sport {{ {ports} }} drop; }}; }}"
subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
twice = rig.until(lambda: publisher("PUBLISH", "news", "hello") == 2, 15)
rig.finish(twice, f"one subscriber was counted {'twice' if twice else 'once'}")
