"""With no fault, one client pipelines slow scripts, and another publishes in that partition. A third's writes then time out.

With --control nobody publishes.
"""

import sys

import rig

BURST, SCRIPT = 300, "for i = 1, tonumber(ARGV[1]) do end return redis.call('INCR', KEYS[1])"
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
gateway = rig.gateway(addrs)[0]
burster, writer, *publishers = (rig.Conn(gateway, 60) for _ in range(6))
for _ in range(200):  # after which it may have many under way
    burster("EVAL", SCRIPT, 1, "warm", 1)
burster.send(*[("EVAL", SCRIPT, 1, "n", 2_000_000)] * BURST)
burster.read()
replies = []
for publisher in publishers:
    if "--control" not in sys.argv:
        publisher.send(("PING",), ("PUBLISH", "channel", "message"))
        publisher.read()  # so the message is ahead of the write
    replies.append(writer.ask("INCR", "other"))
failed = sum(str(reply).startswith("UNAVAILABLE") for reply in replies)
rig.finish(failed > 0, f"{failed} of {len(replies)} writes were refused")
