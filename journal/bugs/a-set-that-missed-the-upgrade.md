# A set that missed the upgrade outlived its fence

**Found by** following up [a seed of the simulator](../fenced-recovery.md#a-node-that-never-heard-of-the-upgrade).

**How it showed.** A set was cut off just as an upgrade was finished, and `baton recover` gave it up. It went on acknowledging writes, and set them aside when it returned.

**Cause.** A node's permit was unlimited until its folder was stamped.

**Fix.** The permit is limited at every level, from the node's start. No message or format is new.

- Until it is stamped, a node polls all the voters itself, every 2 s (`agent/unstamped.go`). At level 3, v0.4.0 gives its word, but would hold any other question for ever.
- v0.3.0 knows no such question, so it is asked for a failover log. Any answer counts as its word, since it can have logged no fence.
- A change of voters is no fence at level 3. But a former voter that answers the node also gives it the newer map.

A step before the first stamp, in which all nodes limit their permits, was passed over: a restart would forget it, and going back would have to undo it.

**Tests.** `TestASetThatMissedTheUpgradeHasStoppedBeforeItsSuccessorServes`, `TestASetThatMissedNewVotersAtLevel3GetsNoPermitFromTheOldOnes`.
Twenty real nodes were also rolled from v0.3.0 to this program, back, forward again and finished, with an old and a new node each frozen for 12 s on the way. A gateway's 332,288 increments had no error, and the slowest batch took 85 ms.
Seventeen did the same from v0.4.0 at level 3: 364,288, no error, 112 ms. Only the frozen node's permit ended.

**Cost.** Level 3 gets the cost of level 4: with over half the voters gone, whole sets stop within 10 s. With 4 of 7 nodes killed, 5 of 32 partitions served after 7 s and none after 11 s. Before, those 5 still served after 28 s.
Until the upgrade is finished, every node keeps a connection to every voter. 120 idle nodes took 2.4 cores in all, up from 1.7, and 262 descriptors each, up from 201. A thousand would ask 50,000 questions a second, which was not measured.

**What it leaves.** [Nothing can stop](../fenced-recovery.md#a-node-that-never-heard-of-the-upgrade) a set whose members all run earlier releases, so `recover` still names the nodes that missed the raise.

Nor can a recovery at level 3 be fenced, even if every node ran this program when it was last heard. That level promises that any node can go back to v0.3.0 at any time. A set that does so during its cut looks the same to the controller as one that does not, and nothing stops it.
A voter that goes back forgets any refusal, since its map has no place for a fence. If its answer did not count, going back would stop the cluster. The format that ends both is level 4, so the fix is to finish the upgrade.
