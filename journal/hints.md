# Hints: the simulator says what was logged in a gap

## The problem

[Scouts](scouts.md) guess the order of writes in a gap, where history was trimmed before a consumer saw it. Each few hundred new runs brought a group that their prices did not suit, and every change of timing deals the seeds anew. [`sweeps` 184](bugs/no-verdict-on-sweeps-184.md) then failed CI. All the hard groups had a gap.

## Options

| Option | Verdict |
|---|---|
| More tempers, or patient scouts | Tried on seed 184, with no verdict. |
| Steer by the lengths that `APPEND` returns | Not built. It is one more rule for one record, like the dozen before it. |
| A consumer that misses nothing | Not built. It would change every seed, and hold back the trims that the runs are there to test. |
| Read the journals on the simulated disks | Not built. It needs no hook, but a second reader of the format, for torn and overwritten batches too. |
| **Show the simulator each record that an active logs** | Chosen. The hook is one test for nil in each write. `scripts/cost` has the stage "record, log and frame" at +4 and −3 instructions in two cases, which is within its noise. |

The simulator follows the newest branch back through its parents, and gives those changes in the form that consumers get. The checker fills each gap with them, and three more scouts search that model, as they would a history with no gap.

**A hint is no evidence.** An order that they find is replayed against the model that the record alone gives, with its gaps. Only Porcupine refuses a history, and it never sees a hint. The new scouts take turns with the old ones, in the same time.
We found no record on which a wrong hint gets as far as the replay, so `TestAnOrderThatFitsOnlyTheHintIsRefused` hands one straight to the scouts.
The hook takes no lock and draws nothing. Seed 184's trace is the same but for its verdict and the printed configuration.

## Result

We let the hinted scouts search alone, and failed a run if they found nothing. The last column does not depend on the machine's load.

| Seeds | Groups with a hint | Most partial orders for one |
|---|--:|--:|
| `sweeps` 1 to 350, before the second mend below | 436 | 5,936 |
| `sweeps` 401 to 550 | 209 | 4,589 |
| `transactions` 1 to 120 | 159 | 5,502 |
| `queues` 1 to 80 | 66 | 3,569 |

They found an order for each. One more group, of `sweeps` 403, was starved of a core at the lowest priority, and stopped after 157. Given a core it took 513.
The groups with no write in a gap took up to 7,689 in those runs, and 18,010 in 40 runs of `pipelines`. Eight of them ran out of their first 3 s in the starved run too.

Seed 184's group takes 1,983 partial orders. Its run took 66 s and failed, and now takes under 4 s.
On a made-up rush with calls of up to 170 ms, 8 of 8 seeds got no verdict without a hint, and each took under 0.4 s with one.

## What went wrong on the way

- **The first hints went on past the record.** Runs with a limit on age end with a flush that no recorded client sends. The hinted scouts then lost in 52 of 350 runs, and the others hid that by finding the order. Only searching with hints alone showed it.
- **A mark that no step keeps.** In `queues` 18, a bundle in doubt set a key and deleted it. Marks are now taken from the hinted changes, as they are from a stream's.
- The model lets no write into a gap before the calls that were answered before it. A filled gap has no such door, so the hinted scouts keep that rule themselves. This was found by reasoning.

## What is left

- Runs on real processes have no hints.
- A hint gives the order of the changes, but not which call made each. Equal writes with no mark, such as `DEL`, are still searched, so the worst case is still exponential. The time at which each record was logged would narrow that, and no run has needed it.
