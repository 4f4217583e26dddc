# A large bare command never ran

**Found by** two independent testers, of the gateway and of use in the field (models).

**How it showed.** An `MSET` of 520,000 keys or a `DEL` of 1,040,000 failed at every try, on an idle cluster of 1,024 partitions. v0.4.1 ran both.

**Causes.** There were three. We first mended only the first, and 11 of 12 tries still failed.

1. The gateway gave a transaction across partitions one timeout, whatever its size.
2. The home gave all its loans back after 50 ms, and then after twice that, until its 4 s were up. A second sending began at 50 ms again.
3. The home's worker planned the command and served its own node's loans in one step, of up to 1.9 s. Its links were closed as silent, and once the node was failed over.

**Fix.** While a large transaction's partitions answer, the gateway's timeout does not run, up to a limit that grows with its size. So an outage is still reported after about one timeout. The home's patience and deadline grow with the size too. It plans on another thread, and asks for and returns loans a portion in each round (`across/large.go`).

On four cores, `MSET`, `MGET`, `EXISTS` and `DEL` of those sizes then took 2.3 to 5.5 s, with no error in 8 tries. With 8 partitions they took 3.1 to 7.0 s.

**Tests.** `TestALargeBareCommandMayOutlastTheTimeout` got `UNAVAILABLE` before. `TestALargeBareCommandWaitsNoLongerForAnOutage` guards the other side.

**Cost.** The keys stay locked for those seconds, so other commands on them can time out. v0.4.1 was quicker, but not atomic.

**Still open.** Eight clients that each send three `MSET`s of 50,000 keys had 7 of 24 refused as an overload, unsent. They pass one window in turn, and that wait gets no more time. To give it more, the gateway must tell a window that is slow from one that is stuck, and each of these commands holds it for longer than that takes.
