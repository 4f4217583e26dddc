"""Quick commands alternate with a bare DEL, and then slow ones do. Each of those fits in the timeout, but they run as one job."""

from rig import *

addrs = hosts(1)
cluster(addrs, "--memory-limit", "2GiB")
client = Conn(gateway(addrs)[0], 60)
bare, quick, slow = ("DEL", "a", "b"), ("SINTERCARD", 1, "{a}none"), ("ZINTERCARD", 20, *["{a}z"] * 20)
took, members = 0.0, 0
while took < 0.3:
    client.load(("ZADD", "{a}z", *(w for j in range(100) for w in (0, members + i * 100 + j))) for i in range(500))
    members, began = members + 50_000, time.time()
    client(*slow)
    took = time.time() - began
for rounds in range(200, 216, 2):  # so that a bundle begins near the first slow one
    commands = [bare, quick] * rounds + [bare, slow] * 10
    client.send(*commands)
    if failed := sum(isinstance(client.read(), Refused) for _ in commands):
        break
finish(failed, f"{failed} commands failed, where a slow one takes {took:.2f} s")
