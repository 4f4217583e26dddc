"""On default settings a node takes a password over a connection that is not encrypted."""

import os

import rig

os.environ["BATON_PASSWORD"] = password = os.urandom(16).hex()
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
reply = rig.Conn(addrs[0]).ask("AUTH", password)
rig.finish(reply == b"OK", f"a password that was sent in the clear got {reply}")
