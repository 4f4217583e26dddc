# The storms took over five seconds at sixty nodes

**Found by** [runs of the drills](../fleet.md#sixty-nodes-on-one-machine) with sixty nodes and the drill on the same four cores.

**How it showed.** In `laggards` a stream waited 42 s. In `churn` a new consumer gave up after 20.

## Where the time goes

- **The drill's record.** It kept every change that its consumers read, in a heap of 25 GB. The benchmarks now keep it on disk, with only the sequences of other loads' changes, and the process had under 1 GB after 80 s. The drills in `e2e` still keep and compare all.
- **Waiting for a core.** `churn` has 32 consumers that connect again as fast as they can, and each connects to all sixty seeds. The drill wants 2.5 cores for itself, nearly a third of that for those connections, and the nodes take what is left. On four shared cores a first change took 2.3 s at the median, and up to 14.5. With twelve for the nodes and four for the drill it took 0.19 and 1.5 s, in a run of a minute. A profile of the nodes in `laggards` has no peak: half is system calls, and a third Go's scheduler.
- **Waiting for the controller.** A handover that has been proposed cannot be taken back, so its partition waits for the next command. No epoch took 2 s to open, but one pause lasted 9.9. We had not kept that run's logs. In the simulator, random pauses of sixty nodes gave at most 2.2 s. Stalls of all disks on top gave 7.9, by [a bug that is now fixed](a-stalled-disk-put-off-every-candidate.md). We cannot show that it was the real run's cause.

## The runs

`go run ./benchmarks storms DRILL --nodes 60 --rate 1000 --server-cpus 16-27 --load-cpus 28-31`. All folders were on one disk. Other tests shared that and the nodes' cores, which were at times under 5% idle, and builds and tests shared the drill's.

| Drill | The longest wait of a write or stream in each run, in seconds | |
|---|--:|---|
| `stampede` | 1.5, 0.85, 0.53 | Passed |
| `laggards` | **11.6**, 4.3, 3.5 | The first failed. All were before that fix. |
| `churn` | | Two ended after about a minute, when a move was refused because a live node had been failed over. No pause or stream request had taken over 3.5 s. The third, below, **failed** too. |

The third `churn` made 58,000 handovers and five kills. Its first 29,000 paused for at most 3.3 s. Then other work left the nodes' cores 0 to 2% idle, with up to 1,400 threads waiting on the machine, though no sync of a probe took 0.5 s. A stream request took 12 s, a pause 15, and the cluster did not settle in two minutes. During that pause commands were 1.5 s and more apart, and three controllers followed each other, each failing live nodes over and taking others back. So starvation makes more role changes, which need more processor time. Runs of 80 s on six busy cores had the same before and after this round's fixes: 65 and 61 failovers, and pauses of up to 18 and 15 s.

No run that reached its checker lost a write or broke a stream's order. A refused move still fails a drill, but now only at its end.

**Still open.** Neither `laggards` nor `churn` has passed three runs of three. That needs a quiet machine for about 75 minutes. `TestKnownIssueAStreamWaitsOverFiveSecondsAmongSixtyStarvedNodes` shows such a wait in simulation. It models only the starvation, as waits of up to a second for a core, and has none of the drills' handovers or ballast.
