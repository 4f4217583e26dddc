# A dead donor made every move wait, and a drained node impossible to remove

**Found by** an independent tester who followed up leads (a model).

**How it showed.** Five of six nodes came back from a power cut. Each wave of a drain then took a minute. The drained node kept its copies, and `baton remove` refused it as a source of history, with the cluster settled.

**Cause.** Restarted copies forget what they had trimmed, so they wanted to ask the dead node. A partition's donors were released only all together, so a live one that had refused stayed beside the dead one.
And each new copy waited its own minute for the dead one.

**Fix.** A copy that has stopped waiting reports whom it would still ask, and each donor that nobody would is released. It also tells a new copy that the wait is over.
The first minute after the restart remains, since the silent node may really have the history.

**Tests.** `TestADroppedMemberIsADonorWhileItsHistoryIsWanted`, `TestASilentNodeIsWaitedForOnlyOnce`.

**Cost.** Reports and commands have a new field, and requests for history a new answer. The old field of commands is still applied, for the logs that have it.
