# A set whose clocks all stood still outlives its fence

**Found by** reading [the design](../fenced-recovery.md). It is open: `TestKnownIssueASetWhoseClocksStoodStillServesAfterARecovery`.

**How it shows.** All of a set's machines are paused with their clocks stopped, and `baton recover` gives the set up. They wake in reach of each other and of clients, but of no other node. They acknowledge writes for the rest of their permits, at most 10 s, and set those aside later.

**What any fix must do.** On waking they are in just the state of a set whose links to the rest broke a moment ago, with no pause. So whatever they do then, every set must do at every write. Only a round trip to half the voters, after the write has come, tells the two apart.
That puts up to 51 nodes on the path of every write and read. A shorter permit only narrows the gap.

## An attempt: poll the voters for each batch of writes

It was built on 881719b1, for writes only. It stops the loss, and is not in the program.

- The node numbers its polls, beside its permit, and runs one at a time for all its partitions.
- At its first `Gate.Poll`, a write's gate asks for the next poll, which runs beside replication. The gate opens once the write is saved and that poll has ended. After `ParkTime` without the poll it answers `UNKNOWN`.
- The agent sends every voter a `permitAsk` with `Poll` set, and repeats it after 50 ms. Its time is later than any that was asked before, even if the clock has not moved. The poll ends when `confirmedAt` reaches that time. No message or format is new.
- There is no poll while the permit is unlimited, or if all nodes vote and the set is half the electorate. So three copies on up to six nodes need none.

The case holds on its 3 seeds: the set answers `UNKNOWN`. The simulator's families `recovery`, `cluster` and `gateway` pass 100 seeds each.
Of its 23 scripted tests on permits, fences, voters, upgrades and recoveries, `TestOneOfTwoVotersHasStoppedBeforeTheOtherIsRecoveredWithTheExcused` fails on 1 seed of 3.
It expects a write to succeed just after its set is cut off, and that write gets `UNKNOWN`. By the argument above, any fix gives that up.

**Cost.** `baton bench kv --writes 100 --pipeline 1 --keys 5000 --duration 3s`, with 32 partitions and one worker a node. There were two runs of each.

| Nodes | Program | Writes a second | Median at `--rate 2000`, ms |
|---|---|---|---|
| 7 | Unchanged | 17,600 and 24,300 | 1.4 and 1.1 |
| 7 | With polls | 12,700 and 14,600 | 3.4 and 1.9 |
| 15 | Unchanged | 10,600 and 12,000 | 1.7 and 2.1 |
| 15 | With polls | 4,700 and 3,800 | 18.5 and 23.0 |

All nodes and the load shared four cores, so this mostly shows the work of the polls, which grows as nodes times voters. Separate machines were not measured, nor was asking only half the voters.

**Why it stays.** A fix exists, and was left out for its cost and for want of an independent test. Above six nodes it slows every write, and a second without half the voters leaves writes in doubt, where a permit now bridges up to ten.
Reads would still be stale for the rest of the permit, unless they paid the same.

The code that was not kept is [a patch](../patches/poll-for-each-batch.patch).
