# Clocks that drifted apart ended holds early at a role change

**Found by** the simulator, once its allowance for early expiry was narrowed.

**How it showed.** Clocks that drift by 2.4% outrun a slew of 1%, so nodes that stay active get ever further apart. About one `gateway` seed in fifty ended a hold early.

**Cause.** A new active counts on from the last record that it was sent, but believed that for only 250 ms, since the record may have been delayed.

**Fix.** Heartbeats bound the predecessor's clock to within a round trip, and its branch record says how far its partition was from that clock. The 250 ms count from there, in either direction. While the clocks are within 10 ms, it is still 250 ms in all.
Keeping the clocks together at up to 5% had been [tried, and failed](clocks-out-of-step.md): a node that is cut off cannot follow anybody.

The first version forgot the predecessor's lag on a copy that had only been filled, and so been sent no record. One of 600 fresh seeds showed that (`TestACopyThatWasOnlyFilledKeepsItsPredecessorsLag`).

Another seed had a node made active 90 ms after its start, before any heartbeat had shown its predecessor's clock. Such a node goes by the last record alone, if it was sent that as a member (`TestAnActiveThatHasHadNoHeartbeatYetGoesByTheLastRecord`). Should that very record be held up on its way, lives grow by that delay, even past 250 ms.
Bounding the delay by how long the copy has had a role was tried. That kept the 250 ms, but ended holds early after drift, since with no round trip a late record cannot be told from a slow clock. A late deadline does less harm, so it was dropped.

A fresh seed reached that path on a node that had run for long, and put a partition 1.6 s behind. Its predecessor's node had started three times, and only two runs' readings were kept.
A reading is now kept for as long as its run is an active (`TestAnActivesClockIsKnownHoweverOftenItsNodeHasRestarted`).

**Tests.** `TestARoleChangeKeepsLifetimesHoweverFarClocksHaveDrifted`. Seeds with drift had been allowed a jump as large as the spread that the product's clocks showed. They are allowed none, unless all of a partition's members restarted.

Drift can also make the controller change the skew. A later snapshot then gives a deadline by the new time of day, as it should, and the checker took that for a fault. At first it accepted a difference of such a change in any snapshot, either way, and still took an expiry just after one for early (seed 400301 of `databases`, at 606e545).
Now it converts each branch's times by the skew of the map that began its epoch, and then allows no difference (`TestAnExpiryAfterACorrectionOfTheClocks`).

A restart of all members still lost the last active's drift, until nodes [saved the time](../saved-time.md). That also gave every member a round trip to go by.

**Cost.** A branch record's `level` can be negative. Not measured.

**An old heartbeat.** With one copy, an active was paused for 1.2 s with its clock stopped, gave a field a deadline, and handed over to a copy that had only just been filled. The field went 0.9 s early (`cluster` seed 10, at 66a4b380).
The two nodes had shared no partition, so the successor's last heartbeat was from before the pause, and heartbeats always outranked the reading with which a follower starts. Of two readings that contradict each other, the later now counts (`TestAnOldHeartbeatDoesNotOutweighWhatTheActiveHasSaidSince`).

## A loose reading cut a lag short

**Found by** the simulator, after three pauses with stopped clocks had put a partition 656 ms behind its nodes. A field expired 123 ms early after a handover to a node that had just restarted.

**Cause.** That node's only reading of the last active's clock had a round trip of 373 ms. The lag was held to 250 ms more than its lower bound, which was less than the truth. I first suspected the new making up for short pauses; it had added nothing in that run.

**Fix.** The limit is never below the upper bound. My first form left out the case in which the clocks seem to be in step, which a second reader saw. `TestALooseReadingOfTheLastActivesClockCutsNoLagShort` guards it.
