"""Many patterns that must each read the whole of a long channel name delay messages past a gateway's timeout."""

import rig

addrs = rig.hosts(3)
rig.cluster(addrs)
gateway, _ = rig.gateway(addrs)
subscriber, publisher = rig.Conn(gateway, 60), rig.Conn(gateway, 60)
for i in range(4096):
    subscriber("PSUBSCRIBE", f"*[b{i}]*")
publisher.send(*[("PUBLISH", "a" * 65536, 1)] * 16)
errors = 0
for _ in range(16):
    errors += isinstance(publisher.read(), rig.Refused)
rig.finish(errors, f"{errors} of 16 messages got an error on a healthy cluster")
