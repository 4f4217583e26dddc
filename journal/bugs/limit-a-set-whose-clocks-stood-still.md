# A set whose clocks all stood still outlives its fence

**Found by** reading [the design](../fenced-recovery.md). It is open: `TestKnownIssueASetWhoseClocksStoodStillServesAfterARecovery`.

**How it shows.** All of a set's machines are paused with their clocks stopped, and `baton recover` gives the set up. They wake in reach of each other and of clients, but of no other node. They acknowledge writes for the rest of their permits, at most 10 s, and set those aside later.

**Why it stays.** On waking they are in just the state of a set whose links to the rest broke a moment ago, with no pause. So whatever they do then, every set must do at every write. Only a round trip to half the voters, after the write has come, tells the two apart.
That would put up to 51 nodes on the path of every write and read, and was not built. A shorter permit only narrows the gap.
