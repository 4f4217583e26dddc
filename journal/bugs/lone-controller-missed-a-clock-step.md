# A controller that shared no partition never noticed that the clocks were set

**Found by** an independent tester of the core (a model).

**How it showed.** The controller's node was drained, and all wall clocks were put back an hour. A hold with `EXAT` ten minutes away was gone at once, and status was healthy. With one copy, no drain was needed.

**Cause.** Only the controller corrects the skew, and only by three wall clocks. Those come in heartbeats, which go between nodes that share a partition.

**Fix.** Such a controller watches two nodes that are up, until the next map. It uses their clocks only for the skew. At first it also slewed by them, which left the others behind, and lengthened a life by 0.7 s in `TestARestartAmongStrangersKeepsLifetimesHoweverFarClocksHaveDrifted`.

**Test.** `TestAControllerThatSharesNoPartitionNoticesThatTheClocksArePutRight`.

**Cost.** Such a controller exchanges heartbeats with two more nodes.

**What a tester of the fix (a model) found.** A controller whose peers were down still counted them, and so asked no other node. With a zone lost, a step of all clocks went unnoticed until the rebuild. It now counts only those that are up: `TestAControllerWhoseOwnPeersAreDownNoticesThatTheClocksAreSet`.
