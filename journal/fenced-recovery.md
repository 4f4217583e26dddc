# A recovery fences, and erases nothing

## The problem

`baton recover` made three assumptions, and each had cost writes.

| It assumed | So |
|---|---|
| A silent node is dead | A set that was only cut off went on acknowledging writes beside its successor. |
| The later recovery has the later time | With clocks set back between two recoveries, a third kept the copy that the second had given up. |
| The losers are worthless | A returning node was refilled, which erased the only copy of its later writes. |

## Stopping a set that no message reaches

A failover needs no fence, since one member that seals stops the whole set. A forced recovery replaces all the members, so they must stop by themselves.

| Option | Verdict |
|---|---|
| Have the operator confirm that they have stopped | What there was. Nobody can know that of a machine that they cannot reach. It stays at level 3, where earlier releases ask for no permit. |
| A lease from the controller | Every partition would stop whenever there was no controller, as with two of four nodes down. Not built. |
| Each node asks half the voters | Needs no controller, but is 100,000 questions a round with a thousand nodes. |
| The controller asks, and others take what is left of a neighbour's permit | Built, and wrong. An active that woke with its clock stopped gave its replica nine more seconds, and the two served again. Its test had passed only because the pause let the clock run. |
| The controller asks, and a neighbour confirms a question once it has had a later answer itself | Chosen. No node relies on another's clock. It is two messages a second for a node, and a permit arrives up to three seconds old. A voter whose permit is half used falls back on asking all, though [many take turns](large-cluster-outage.md). |

Half the voters are enough, since any half meets the majority that committed the fence. A voter answers by its log and not by its map, as it may not have heard of the commit.
A change of voters is a fence too, or a node could go on asking the old ones.

The fence is an epoch with the same set and no active. So it gives up nothing by itself, and a set that returns during the wait goes on with no rollback.

Replicas check their permits as well as actives. So an active whose clock stood still can save nothing, unless the clocks of its whole set did.

**Cost.** A command reads one more word, which changes about once a second. `recover` takes 10.6 s longer. With over half the voters gone, the partitions that were whole now stop after 10 s.
Before, 14%, 0% and 7% of partitions served on with 4 of 7, 5 of 9 and 8 of 15 nodes killed.

**What no design can stop.** Half the voters or more that are cut off together see just what they would if the others had died, and then they must serve. If the operator replaces them with empty nodes, there are two clusters.
Their writes can only be kept, which `baton orphans --compare` does. `e2e/known/replaced_majority_serves_on.py` shows it.
The successors cannot wait for the originals' word either, since from their side that is just what dead originals look like. Only giving up the replacement of a lost majority would prevent it.

For the same reason, originals do not take the places of lost replacements by themselves: those may be such a majority. Removing an original's `raft` file is the operator's word that they are gone, and status says so.

## A restarted voter's word

At first a restarted voter gave none until it had its reports, since its disk may have forgotten a fence. With 3 of 7 silent it never gets them, so one restart stopped all 32 partitions, where the last release kept 16.

| Option | Verdict |
|---|---|
| Trust its disk | One old disk revives a set that was given up. `TestAVoterThatForgetsARecoveryRevivesNoSet` shows it. |
| Those that knew its disk vouch for it | They know only what it held when they last heard it. It can have logged a fence since, and gone back to just that state. |
| It promises to log no fence while its word runs | Every change of voters would wait 10 s. Not built. |
| Its word prolongs a permit that has not ended, and starts none | Chosen. 21 of 32 partitions served 3 s after the restart, and 21 after 16 s. |

What the others can vouch for is time: a recovery needs that voter for over 10 s, and they have not missed it for so long. A timed model (`internal/testing/votemodel/permits.go`) shows that each of four parts is needed.

1. The asker's permit is unbroken when it counts the words. In the code so are the other voters', in case its clock stood still.
2. Such words count only in a majority, not in a half.
3. The controller does not count from the fence's commit. It waits until a majority say that they have held the fence, with no restart, through the same 10.6 s.
4. While only a bare majority has the last fence, the voters do not change until it is outwaited. Two quick changes would give a majority that shares no node with the old one. Excusing a voter and taking it back are exempt, since the electorate stays.

With three restarts and one old disk, 2 to 5 voters break no promise, in 30,501, 1,526,086, 3,989,503 and 16,649,559 states. The model has two fences, and no confirmations, excused voters or stopped clocks.

**Cost.** Removing two dead nodes of five takes 11 s between them, and a node that replaces a dead one of three may get its vote that much later.

**No design covers a longer restart.** Say that D is unheard for longer than a recovery takes. It may have spent that time recovering with the three silent nodes, and come back on an old disk. The other three see the same either way, so they must stay stopped.
A permit can be 3 s old when it arrives, which leaves a restart 7 s.

## Choosing between copies

A log's failover log already had a random id for each forced recovery. A copy that lists another's last recovery goes on from it, and wins. Otherwise the two are rivals: one recovery began from disks that predate the other,
and its epochs came from the clock. Nothing stored says which the clients used last, so the operator does. A database that was given up has one more rival, the empty one.

Maps had the same fault. A line with a higher number won, and numbers come from the clock. A map now lists the lines that it goes on from, and a node takes any other only from a majority.

## Keeping the losers

| Option | Verdict |
|---|---|
| A returning node refuses to start | It holds up the partitions that lost nothing, and the operator's way out is to wipe it. Not built. |
| Keep the copy's files under other names | Segments and the journal are shared by all partitions, so one copy would pin them all. Not built. |
| A backup's snapshot | It has the keys, but does not say which sales the cluster lacks. |
| One file with the keys and the given-up records | Chosen. It prints as the lines that a consumer would have got. |

A log is cut only after its copy has told an active its position, so that is the one place to hold it back. None of this is stored: a node that restarts compares its copies again, and writes the same file.
The price is a round trip before a restarted copy of a recovered partition follows, and the room for the file.

## Checks

The simulator's family `recovery` now also cuts off whole sets that clients still reach. It requires that no replaced active takes a command, and that every node sets aside what it had saved beyond the kept copy.

## A node that paused just after its stamp

A node's permit became limited only at the first heartbeat after its folder was stamped for level 4, but it reported the stamp at once. One that paused in between kept an unlimited permit through a later recovery.
Seed 29 of `recovery` showed it at f5c28650. The permit is now limited before any report goes out.

## A node that never heard of the upgrade

In that seed a new line raised the level without waiting for the node. A set that is cut off before it has stamped at all serves on beside its successor, if it runs an earlier release.

**No design can be sure of stopping it.** Until a node stamps, it may go back to v0.3.0. Say that one node stamps and dies before it tells any other, the set goes back, gets its roles again, and is then cut off.
That release serves for as long as its set is whole, and no message reaches it. If the rest then lose their maps, they see just what they would if the set had died, and must be able to recover.
A step before the stamp, in which all limit their permits, would only narrow this, and would stop the newer nodes of a cluster that then went back. It was not built.
A second reader checked this proof, and its premise on v0.3.0 itself: a set of three among seven nodes took a write 20 s after the other four were frozen. It covers only sets that have gone back. One that runs the new program [stops by itself](bugs/a-set-that-missed-the-upgrade.md).

What could be mended is what `recover` says. It went by the cluster's level, so a second run, which found that raised, no longer had the operator stop anything.
The map now marks the nodes that a raise did not wait for, until they return, and `recover` names them. When they return, they set their writes aside.

## Rivals that were none

A trim at level 3 leaves a recovery with no id. The next one at level 4 took the id of the branch that stood in for it, which differs from copy to copy. Copies of one history then passed for rivals, and the operator was asked to choose.
Seed 7086 of `recovery` showed it at bfc2e5ff. Such an id is now marked, and names no recovery.
