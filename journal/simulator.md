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

| Family | CPU a seed | What a seed holds |
|---|---|---|
| `cluster` | 0.18 s | 14 simulated seconds, 15 faults, 40 epochs, 1,800 calls, 5 restarts that regain a vote |
| `votes` | 0.026 s | 21 simulated seconds, 8 old or empty disks, 11 changes of voters, 10 restarts that regain a vote |

**Keep scenarios, not seeds.** A seed stops finding its bug as soon as anything changes the order of events: most failing seeds here passed after an unrelated
commit. Seven bugs have a scripted scenario in `scenarios_test.go`, and each was seen to fail with its fix taken out. The first version of one passed without its fix.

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

## What is still outside

- A whole disk from when its node was the only voter cannot be told from a current one, unless another node calls it in its first second.
- Removing a voter throws its disk away. Until the next map is committed, that is the one bad disk.
- Only a minority of wall clocks is ever wrong, and with drift the check of expiry allows 5% of the run's length.
- There is no TLS, backup or restore in these runs, and no cluster of over nine nodes, so none with nodes that do not vote for long.
