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
The other two seeds pass only because the simulator's cut begins a millisecond late. With 2 ms more before the write, the second attempt fails all three.

**Cost.** `baton bench kv --writes 100 --pipeline 1 --keys 5000 --duration 3s`, with 32 partitions and one worker a node. There were two runs of each.

| Nodes | Program | Writes a second | Median at `--rate 2000`, ms |
|---|---|---|---|
| 7 | Unchanged | 17,600 and 24,300 | 1.4 and 1.1 |
| 7 | With polls | 12,700 and 14,600 | 3.4 and 1.9 |
| 15 | Unchanged | 10,600 and 12,000 | 1.7 and 2.1 |
| 15 | With polls | 4,700 and 3,800 | 18.5 and 23.0 |

All nodes and the load shared four cores, so this mostly shows the work of the polls, which grows as nodes times voters. Separate machines were not measured, nor was asking only half the voters.

It also leaves reads stale. By reading, it leaves the loss for a gateway's clients: the gateway sends the write again, and a repeated reply has a read's gate.

## A second attempt: one voter polls for all

Every gate, a read's too, asks for a round when it is made. The node asks the first live voter, which polls once for all who wait, so the work grows with nodes plus voters. While that voter is silent or runs v0.4.0, nodes poll for themselves, at a pace set by the cluster's size.
The case holds on its 3 seeds, and `gateway` passes 60.

These are single runs of `baton bench kv --writes 50 --pipeline 1 --duration 5s` through a gateway, with 256 partitions and everything on four cores. Times are the median and slowest write, in ms, at `--rate 2000`.

| Nodes | Run | Unchanged | With rounds |
|---|---|---|---|
| 60 | Operations a second, closed loop | 8,192 | 2,607 |
| 60 | No fault | 0.8, 11 | 132, 237 |
| 60 | A voter is frozen | 1.3, 92 | 63, 418 |
| 60 | The controller is frozen, and was the one that polled | 1.5, 390 | 464, 957 |
| 30, half on v0.4.0 | No fault | | 20, 114 |
| 60, half on v0.4.0 | No fault | | 1,588, 2,808 |
| 100 | No fault | 64, 682 | 3,940, 8,528 |
| 100 | The controller is frozen | 39, 796 | 6,554, 10,355, with 1,533 timeouts and one `UNAVAILABLE` |

No other run had an error, so up to 60 nodes and one fault it costs only speed.

**Why it stays.** It makes a worse bug: ordinary faults then give `UNKNOWN`. Without it a node serves for 10 s without half the voters, so a bare majority can restart one node at a time.
Three of seven real nodes were frozen, and a fourth was down for 3 s. The other three held the partition. Each of a gateway's four writers got `UNKNOWN`, and each of its four readers `UNAVAILABLE`.
The unchanged program and v0.4.0 each answered over 5,500 commands with no error, the slowest in about 10 ms.

That cannot be mended. Such a set hears from no other node, just as the one that has woken does, and one must serve while the other must not.
`TestABareMajorityServesOnWhenOneOfItRestarts` and `TestASetThatIsCutOffHasStoppedBeforeItsSuccessorServes` fail on every seed for that reason.
The outage takes only ordinary faults. The loss takes stopped clocks on a whole set, a cut, and an operator who has given that set's writes up, and they are still set aside.

The second attempt is kept as [a patch](../patches/poll-for-each-batch.patch).
