# A set that missed the upgrade outlives its fence

**Found by** following up [a seed of the simulator](../fenced-recovery.md#a-node-that-never-heard-of-the-upgrade). It is open: `TestKnownIssueASetThatMissedTheUpgradeServesAfterARecovery`.

**How it shows.** A set is cut off just as an upgrade is finished, and `baton recover` gives it up. It goes on acknowledging writes, and sets them aside when it returns.

**Cause.** A node's permit is unlimited until its folder is stamped. Nothing can stop a set that has gone back to v0.3.0, but one that runs the new program can stop by itself.

## An attempt: limit the permit at level 3 too

It was built on 881719b1, and works. It is not in the program, since it changes when every node at level 3 serves, and there was no time for an independent test.

1. `limitPermit` (`agent/permit.go`) limits the permit at every level, from the node's start. `keepPermit` always counts the grants.
2. While both its folder and its map are below level 4, a node polls all the voters itself: every 2 s, and at the usual urgent pace once half its permit is gone.
   The `permitAsk` has `Poll` set and never `Urgent`. At level 3, v0.4.0 gives its word, but would hold any other question for ever.
3. v0.3.0 knows no such question. A voter whose last handshake had no `Ceiling` of 4 is also sent `Request{Scope: Named}`, a census of itself alone.
   If its own link still shows that release when it answers, that counts as a full word with no fence, in the asker's line: it can have logged none.
4. `noteTouch` still runs below level 4, where a recovery outwaits nothing. From level 4 on the agent clears `inTouch`, and `lostTouch` no longer asks whether the permit is unlimited.

It needs no new message or format. A step before the first stamp, in which all nodes limit their permits, was passed over: a restart would forget it, and going back would have to undo it.

| Check | Result |
|---|---|
| The case | Holds on its 3 seeds. The set answers `CLUSTERDOWN_UNAVAILABLE`. |
| The simulator's `recovery`, `cluster` and `gateway` | 100 seeds each, none failed |
| Its 23 scripted tests on permits, fences, voters, upgrades and recoveries | Pass |
| The rolling upgrades under load from v0.3.0, and from v0.4.0 and back | Pass |
| One such node among four of v0.3.0, among four of v0.4.0, and after four of five went back to v0.3.0 | All 32 partitions took writes through 25 s, and no permit lapsed. One run of each. |

**Cost.** Level 3 gets the cost of level 4: with over half the voters gone, whole sets stop within 10 s. With 4 of 7 nodes killed, 5 of 32 partitions served after 7 s and none after 11 s. Unchanged, those 5 still served after 28 s.
Until the upgrade is finished, each node also asks each voter every 2 s. That would be 50,000 questions a second with a thousand nodes, and was not measured at scale.

**What it leaves.** A set whose members all run released programs is still unfenced, so `recover` must go on naming the nodes that missed the raise.
At level 3 a change of voters is no fence, so a node that misses one could go on asking the old voters. That was not tried, and is the first thing to test.

The code that was not kept is [a patch](../patches/permits-at-level-3.patch).
