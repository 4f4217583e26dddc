# A slow spare kept undoing the verdict on other slow nodes

**Found by** an independent tester of large clusters (a model), who saw it once at 4f054195. The simulator repeated it with four slow nodes of nine.

**How it showed.** The controller made one map after another. In the simulator 32 partitions had 10,153 new epochs in 18 s, and 644 writes failed.

**Cause.** When over a third of the nodes seem slow, none counts as slow. But who seems slow depends on the roles, and the verdict had no memory. The tester's guess fits, though we did not trace it: a slow spare is watched only while it is pending, and tips the count. Then it is not needed, is no longer watched, and the count tips back.

**Fix.** An overload that comes back within 10 s is taken to last 2, 8 and then 30 s longer, like a node's penalties.

**Test.** `TestASlowSpareDoesNotKeepUndoingTheVerdictOnOthers` had 3,000 epochs in 30 s, and now has at most 8. That seed now has 294, and 47 failed writes.

**Cost.** After repeated overloads, a node that is slow by itself keeps its roles for up to 30 s longer, unless its disk hangs.
