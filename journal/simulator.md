# The simulator: what it runs, what it checks, and what it found

## The problem

The model of the protocol covers rules 1 to 9 for one partition, with no real time, policy, snapshots, trimming or locks. Rule 10 had been replayed against
five schedules. The code was written in one go. Fault runs on real processes take seconds each and cannot be replayed, and the bugs that matter need two or
three faults within a millisecond of the right moment.

## The choices

**Run the node that ships.** `node.Start` gets a simulated host and nothing else is replaced. The one seam is `Config.Observe`, which shows each map. Elections,
openings, refills and trims are read from the ordinary log, and the sample test fails if a count drops to zero, so a renamed line cannot blind a check unnoticed.

**Let the seed choose the mix.** Each run leaves most kinds of fault out and weights the rest, so that a few keep meeting. Faults come at random times, at moments when a journal has unsynced records, and
in ambush, from microseconds to 200 ms after a new map, an election or a refill. A quarter of the runs then hold one more fault for 5 s and require every
partition to serve, because a run that heals everything cannot tell "works around a failure" from "waits for it to end".

**Give rule 10 a family of its own.** A whole cluster spends its time on heartbeats and clients. The family `votes` runs only the Raft group, under a leader that
keeps changing the voters, and takes a disk image at each vote and acknowledgement, so that an old disk is often only one write old.
The family `membership` is the same, with its faults aimed at [changes of voters](changes-of-voters.md).

| Family | CPU a seed | What a seed holds |
|---|---|---|
| `cluster` | 0.18 s | 14 simulated seconds, 15 faults, 40 epochs, 1,800 calls, 5 restarts that regain a vote |
| `votes` | 0.026 s | 21 simulated seconds, 8 old or empty disks, 11 changes of voters, 10 restarts that regain a vote |
| `membership` | 0.019 s | 21 simulated seconds, 6 old or empty disks, 38 changes of voters, 9 leaders cut off just as they commit |

**Keep scenarios, not seeds.** A seed stops finding its bug as soon as anything changes the order of events: most failing seeds here passed after an unrelated
commit. Nine bugs have a scripted scenario in `scenarios_test.go`, and each was seen to fail with its fix taken out. The first version of one passed without its fix.

**One bad disk at a time** is the limit of the promises, and it is easy to break by accident. A flipped bit or a failed sync can lie hidden, so the run cuts that
machine's power before it counts the disk as good again, and then waits until the cluster is healthy and the node votes.

## What it found

`bugs.md` lists them all. Replication, rollback and streams, the part that had been modelled, gave no wrong answer. What broke was what the model left out.

**Rule 10 was unsafe when the voters changed.** The rule says that N − majority + 1 reports meet every majority that counted the earlier boot. But which N? The code
took the newest voters that it had heard of. A change of voters is committed by the voters *before* it. So with {2, 3, 4} removing 4, node 2 could lose its disk,
hear only from 3, which had never got the change, and elect it without fifteen committed entries. Now a node counts under the voters of the last map in its own log, and
under every later set that a report shows. Alone, that would wait for ever for removed nodes, so a node with no leader may put any committed map into its log as a snapshot.

**A lone voter asks nobody.** The Raft file ends at its first bad block, on the theory that this is just an old disk. For the founder, the first block is the map in which it is the only voter.
One flipped bit made it a cluster of its own. A lone voter now starts the file afresh when it proposes a second.

**A commit index is not synced by Raft,** which is harmless unless the entry removes a voter that then exits.

**Healthy was said too soon.** A restarted node waits a second before it asks for reports, and status called that healthy. An operator who then restarted the next of three nodes
would have stopped all role changes.

## The long search

Each search ran on the newest code, with `-tags invariants`, and moved on to fresh seeds after each fix.

| Commit | Family | Seeds | Run | Failed |
|---|---|---|---|---|
| `776dd30` | `cluster` | from 100000, stopped early | not counted | 5: three for the journal's size, one removed winner, one removal too soon |
| `6fa97c9`, `5cf3d8f`, `84a2095` | `cluster` | 100000 to 113699 | 13,700 | 0 |
| `ccaa09a` | `cluster` | 113700 to 153399 | 39,700 | 1: 146836, healthy too soon |
| `c5a4ad3` | `cluster` | 153400 to 217799 | 64,400 | 1: 202185, the hole in the history |
| `c5a4ad3` | `votes` | 300000 to 319999 | 20,000 | 1: 318407, the former voters |
| **`147e7a0`** | `cluster` | 217800 to 275699 | **57,900** | **0** |
| **`147e7a0`** | `votes` | 400000 to 451999 | **52,000** | **0**, but 318407 still fails there |

In all that is 175,700 seeds of `cluster`, of which 2 failed, and 72,000 of `votes`, of which 1 did. Seeds 1139 (the siege) and 1530 (the checker) had failed at `6f0cb6a`.

At `147e7a0`, `cluster` covered 227 simulated hours: 92 million answered calls, 3.6 million in doubt, 212,544 failovers, 203,837 recoveries, 210,422 handovers, 102,417 refills, 1,033,974 trims,
6.4 million streams, 339,718 rollbacks, 77,198 bad disks and 10,793 sieges. `votes` covered 267,016 elections, 594,279 changes of voters, 409,171 old or empty disks and 542,941 votes regained.

Each failing seed was traced to its cause. The rarest was the worst.

**A hole in the history.** A refilled copy fetches its older history on the side. If it meanwhile wrote a segment and trimmed it while memory still held those records, its floor did not move, and the older piece was
accepted. Once memory let go, a stream read across the hole, and took a later piece for the missing one. The older piece must now meet the pieces on disk, and a read in a hole panics.

**The former voters could act behind a restarted node's back.** That was seed 318407, and [it has its own page](changes-of-voters.md). After the fix, 80,000 seeds of `votes` from 500000 passed, and 50,000 of `membership`.
Of 2,000 seeds of `cluster` from 600000, 601170 failed: a lost map was never sent again to a node that shared no partition with its sender. That is fixed too.

**Healthy was said too soon, again.** A refilled copy stayed marked as damaged on disk until its next snapshot, up to a second after it was admitted. With two copies, a restart and the loss of the other disk then needed `baton recover`.

**A down node could be removed while a set still named it.** One crash of the other member then left a single answer. Removal now waits for the rebuild.

Four causes were in the tests.

| What was wrong | What replaced it |
|---|---|
| A journal of 128 KiB could be handed a fetched piece of up to 256 KiB, and waited for room for ever. A real one is at least 128 MiB, and its largest batch 36 MiB. | Runs with large values have at least 512 KiB. The others keep the small rings. |
| A siege could begin while a new node did not vote yet, so that cutting the other two apart left no majority. | A cluster counts as settled only once every node votes. No siege is skipped. |
| A node won an election before it knew of its removal, as Raft allows, and the check looked it up in the latest map. | It is checked under the id that it had. |
| The checker tried every order of a dozen doubtful writes in a trimmed gap, and ran out of time. | It first allows none of them to take effect, then one, up to four, and only then any. Each such search accepts less than the full one. |

## Wrong guesses

- The first failures of linearizability looked like a weak checker, with too many calls in doubt. They were real: a script had deleted a key and then been refused with `OOM`.
- A run that never ended looked like a spin in the harness. It was the unsafe election above: the leader and a follower that knew better rejected each other without end, and no
  map was ever committed to show the fork. Hence the check that a new leader holds every committed map, and the limit on events.
- We expected nondeterminism in the node. The trace hashes matched from the first run.

## Can it fail?

Parts of rule 10 were taken out one at a time, and up to 4,000 seeds of `votes` run on each.

| Taken out | First failing seed |
|---|---|
| the floor under candidates' logs | 95 |
| the move to a new term | 123 |
| one of the needed reports | 331 |
| the spent vote | none |
| the wait after boot | none |
| the reports from the voters before the newest | none |

The last three rest on argument alone. The move to a new term covers most of what the first two of them are for.

## A second long search

At 9427122, 106,600 fresh seeds ran: 57,400 of `cluster`, and 24,600 each of `votes` and `membership`. One failed, `cluster` 2172587, and the fault was the simulator's.
A node was removed while its folder was empty, so it joined again as a new one. The simulator had retired its machine and never restarted it, and then found that the cluster did not settle.
Such a machine now goes back into service, and a test scripts it.

## A third

A search that finds nothing proves little. After 100,000 seeds had passed at 581aef7, 150,000 more of `cluster`, on nearly the same code, failed seven times.

| Seed | What it found | Whose fault |
|--:|---|---|
| 6034677 | A removal waited for a voter that had lost its disk, which waited for the controller to let it in. | The server's, and for good |
| 7108999 | A deposed controller and its successor stood at the same moment, term after term. We had replaced Raft's random timer by turns, and kept no randomness to break a tie. | The server's |
| 7060331 | A node took its old id from an old map, after it had been removed and had joined again. | The server's |
| 6004110 | An active had not heard of its epoch, with the controller dead and a restarted voter not voting yet. | The checker's |
| 6028826 | The one wrong clock belonged to the only node that was up. | The simulator's |
| 7076782 | A siege was judged 4 ms into a planned handover. | The checker's |
| 7106295 | A voter's disk went back just as it committed a removal, and the removed node was stopped for good. | A [stated limit](../docs/promises.md#p5-nothing-hangs), left as it is |

For the tie we did not make a deposed controller stand last, which would cost 3 s among 101 voters when only its log will do. It stands half a turn after its successor, and each later attempt waits a random time too.

The first two cost all progress. Each needed a coincidence within milliseconds, and has a scripted test. After the fixes, 80,000 seeds of `cluster` and 30,000 each of `votes` and `membership` passed at f6543b1, and 46,000 more of `cluster` at 93fadfe.

## After databases, messages and blocking pops

Each of those features passed a few hundred seeds as it was written. About 25,000 seeds on all of them together then failed some 40 times, for these causes:

| Cause | Whose |
|---|---|
| A blocking pop could take two of a gateway's timeouts | The gateway's |
| A deposed active answered `UNSUBSCRIBE` early | The node's |
| One batch of a stream had no bound on its time, so a hasty consumer never advanced | The node's |
| A copy that knew of no save took itself for outdated | The node's |
| A failed sync was reported as a closed file; a twin that was never written, as damage | The node's |
| A calm lost a node that the cluster could not spare | The simulator's |

A smaller run found that a peer's full disk was remembered after its heartbeats had ended, and refused writes seconds later.

At 7726728, 50,400 seeds of `cluster` and about 16,000 of the three families with gateways ran. One failure was the simulator's: a clone that moved took the original's address. Five concerned [clocks](clocks.md) and [the limit on age](history-age.md). These are still open:

- **Two never settled** (`cluster` 3002036, `databases` 3170004). Their seeds had shrunk the timeout to 1.6 and 3.1 ms and the memory of stalls to 94 ms, so a stall of 7 ms a few times a second was always a surprise. [Since fixed](bugs/hiccups-failed-nodes-over-for-ever.md).
- **One cut of 1.35 s** in one direction outlasted a gateway's timeout (`databases` 3230037). A later replay showed that the partition needed no role change. Its active went on refusing commands, and served only 0.58 s after the cut. That fits a [lost dial](lost-dials.md), which was mended afterwards. `TestAGatewayHidesTheLongestCutsThatItMust` has since passed 900 cuts of 1.3 to 1.4 s, on 300 seeds.
- **Eleven got no verdict** within the checker's 30 s, all with gateways. An earlier one of that kind had trimmed gaps and 247 calls in doubt, and passed when it was replayed alone, in 26 s.
  Seed 400086 of `messages` got none at 1105faf5. Five writes in doubt took effect in one trimmed gap, and the quick searches allow four. It passed in 2 s when writes sent during the gap were not counted against that.
  Of 1,200 later seeds one got none (`gateway` 12001153, at 7fbc0ce). One group had seven trimmed gaps and 25 writes in doubt. Its history was valid: an order was found in 17 s once the 11 of those that nobody ever saw were left out. The checker of today passes that record in 0.4 s.

## What is still outside

- A whole disk from when its node was the only voter cannot be told from a current one, unless another node calls it in its first second.
- If the only node that knows of a removal's commit loses its disk, the others may wait for the removed node's report. In `membership` that node always comes back.
- Only a minority of wall clocks is ever wrong, and with drift the check of expiry allows 5% of the run's length.
- There is no TLS, backup or restore in these runs, and no cluster of over nine nodes, so none with nodes that do not vote for long.
