# Writes were refused for a full disk that a trim was about to free

**Found by** a reading of the tests' history (by a model): `TestFullDisk` had been loosened to retry until refusals held. The simulator showed the third cause.

**How it showed.** Under fast writes a node answered `OOM`, and took writes again a moment later, although nothing had been deleted.

**Causes.**

- Trims start one journal's size before the limit, and fast writes can use that up while the trim is still taking snapshots.
- A snapshot that was being written counted twice: as space that was used, and as space that was still needed.
- Any failed checkpoint counted as a full disk, even one whose journal a stopping node had closed. The node's last heartbeat then made its actives refuse writes.

**Fix.** At the limit, a node that has history to trim, or will after a checkpoint, says that it awaits a trim. Writes that may add data wait for that, also while its journal is filling, and the checkpoint is taken at once. They are refused only when the history is down to its least, or something holds it. Unfinished snapshots count once, and only a lack of room counts as one.

**Tests.** `TestWritesWaitForATrimThatCanMakeRoom`, `TestACheckpointThatFailsOtherwiseIsNoFullDisk`. `TestFullDisk` requires that the first refusal holds, and that the history is at its least by then.

**Through a gateway** such writes were at first refused at once, since a write that waited on a link held up the other clients' reads, as an independent tester (a model) found. Those reads [now pass it](waiting-write-blocked-a-gateway.md), so it waits too: `TestWritesWaitForATrim`. At first it waited only for a trim's first second, and then got `OOM`: a longer wait would have ended in `UNKNOWN`, and held up other clients' deletes, whose numbers came after it.

Now the gateway takes a write's number back whenever every sending of it has been refused for room (`gateway/recall.go`). Between sendings it has none, so deletes pass it, and at the timeout it is `UNAVAILABLE`. After a failover it must keep the number. It then gives way to other clients' writes, and near its timeout, by being sent without its commands, which gets the first reply or else `OOM`. `UNAVAILABLE` was tried there, and the simulator refused it: that word is promised only at the timeout. The test is `TestWritesWaitForASlowTrimAndDeletesPassThem`. With 1.5 million keys on one node, none of 55,693 writes was refused through a trim.

**Cost.** Scripts that may write wait too, even if they would only have deleted. A trim that takes over 4 s gives `UNAVAILABLE`. Heartbeats carry two more limits.

**A later find.** If the checkpoint thread was the first to find the disk full, the trim began only when its own thread next woke, up to a second later, which used up a gateway's wait. That thread is now woken at once. With `-tags invariants`, `TestWritesWaitForATrim` failed on 17 of 40 seeds before, and on none after.

## A refusal that lasted one tick

**Found by** `TestFullDisk` in CI: a write got `OOM`, and the status never named the disk. Sampling the keeper's figures every 200 µs showed the refusal come and go in 29 of 90 runs. In 3 of them a tick passed it on to a client.

**Causes.** The choice between waiting and refusing went by one moment's figures, and those change one at a time.

- The history's size fell as soon as a segment was removed, but the free space rose only at the next measurement, 1 to 5 ms later.
- Writes get in until a tick stops them, and may add the history that gives a trim its cause.

**Fix.** Writes are refused only once the disk has seemed full for good for 300 ms. Until then they wait, so the figures come to rest. The refusal then held in 150 of 150 runs.

A flag around the removal would have cured only the first cause. Leaving the choice to the end of the trimming thread's pass would have made writes wait behind any long snapshot.

**Test.** `TestNoWriteIsRefusedAtAnyMomentBeforeATrimMakesRoom`.

**Cost.** The first `OOM` comes 300 ms later, and so does the first after each trim.
