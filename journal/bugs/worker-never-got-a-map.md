# A gateway's worker never got a map

**Found by** the simulator: seed 700040 of `messages`, at 253099d9.

**How it showed.** Half of a gateway's connections got `UNAVAILABLE The gateway has no map of the cluster`, long after the cluster had healed.

**Cause.** The only seed was cut off and gave no map, so the link kept asking. Its machine took one such request and lost power, which closes no connection. A link was watched for silence only while it had requests in flight, and a worker with no map has none. The other worker sent all the reports, so only its link was mended.

**Fix.** A link that is not following the map owes an answer, and is pinged and replaced as any other that does.

**Test.** `TestAWorkerGetsAMapThoughItsLinkDiesWhileItAsksForOne`.
