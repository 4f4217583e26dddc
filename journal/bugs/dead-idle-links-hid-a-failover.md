# Idle links that had died hid a failover from a gateway

**Found by** the simulator (`gateway` seed 12000317 at 7fbc0ce).

**How it showed.** After a power cut, a gateway's idle links to two nodes were dead, with no reset. The third node was then cut off from them and failed over in 70 ms, but the gateway's clients got errors.

**Cause.** Only the dead links could bring the new map, and nothing was written to them until the trouble had lasted 1.5 s.

**Fix.** The gateway pings all its links as soon as an active refuses a request, is lost, or is silent for 250 ms.

**Test.** `TestIdleLinksThatHaveDiedHideNoFailover`.

**Cost.** Up to four pings a second on each link while that lasts.
