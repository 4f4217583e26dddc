"""Wrong guesses from an address block a short right password too, for that user and address."""

import os

import rig

os.environ["BATON_PASSWORD"] = password = os.urandom(8).hex()
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
for guess in range(40):
    rig.Conn(addrs[0]).ask("AUTH", guess)
reply = rig.Conn(addrs[0]).ask("AUTH", password)
rig.finish(reply != b"OK", f"after 40 wrong guesses, the right password got {reply}")
