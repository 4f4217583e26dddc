# The checker excused too much

**Found by** a review of the design (a model), and by [three readings](tests-that-were-eased.md) of changed tests.

**How it showed.** It had passed [a write that ran twice](a-short-pipeline-outlasted-its-client.md). Narrowing it showed worse: the simulator records its two spare nodes as "not started" for a whole run, so the rule that `UNKNOWN` needs a fault could never fail there. `UNAVAILABLE` needed no cause outside a calm.

**Cause.** Each excuse restated an exception of the product, and was as wide as the record's few facts made easy.

**Fix.** The record now says which nodes hold each partition, which link a fault is on, when a disaster began, and which partitions were forced.

| Excused before | Now |
|---|---|
| `UNKNOWN`, by any fault in the last 5 s; `UNAVAILABLE`, always | Either needs an outage of the call's partitions, for half its wait and at its end. For one amid transactions or messages, any part of the wait will do. |
| A refusal at once, by a timeout on any partition since the last calm | One on its own partition, in the same outage, which must be a timeout old |
| A pipeline's lateness, by any success in it | Each wait that ends in a failure counts, and each half timeout in which the active was down. Successes behind it excuse a quarter of a timeout in all, and any time in which a fault may have slowed them. |
| A tenth more for each crossing that writes | Only if another crossing had one of its partitions |
| Any hang of a sweep of over 32 partitions | A timeout for each 32 |
| A late pop, or a reordered expiry, by any slow or full disk | One that holds its partition |
| A held message, by any partition's recovery | Its own |
| A refusal in a calm, by any fault and rivals; any call behind it | A fault on their partitions. The call behind must have waited its own timeout. |
| Everything before a loss, in all partitions | The record up to the disaster is judged by itself, and partitions that were not forced are judged throughout. |
| After a loss: two branches in an epoch, a rollback, lost history, an early or a pop's `UNKNOWN`, a dropped subscriber, an expiry heard twice, too high a count | Only where the call, branch or subscription spans it |

**Tests.** `excuses_test.go` has 34 pairs of records, which differ only in the excuse's cause, and `TestASweepOfManyPartitionsHasATimeoutForEach32`. The old checker passed the wrong one of 31 pairs. The other three are [cases in which it was too strict](../fresh-seeds.md#ten-thousand-on-one-commit), and the first below.

**What the seeds showed.**

- **One rule was too strict, and had been before** (`queues` 200008 at 83948eb8). A transaction spent a whole timeout on a hidden fault and its rivals, and succeeded. The write behind it was refused unsent, as P8 says. It is now excused if the fault and the rivals account for its own wait.
- **An outage outlasts its faults.** In 398 runs, the last failure came at most 1.9 s after them, but for nodes that had moved or been emptied. Those took up to 4 s, since they listen for a second and may then wait 3 s for a request. The simulator records that as part of the fault, as it does a world that it overloads on purpose.
- **Successes take time.** We first gave them none unless there was a fault, and one busy world in about 2,700 then failed.
- No narrowed rule has shown a bug of the product.

**What is left.**

- In a cluster with as many copies as nodes, every fault is on every partition. A stall of under 2.5 s after a fault shows only in a calm, or if the partition takes other writes.
- The faults that the simulator records for itself name no node, and so [excuse a failure on any partition](tests-that-were-eased.md#a-fourth-reading).
- Real runs record no placement, and allow 5 s.
- A lost id is still excused for five minutes, which is how long a gateway keeps an idle one, but only in a partition that was forced.
- Nothing bounds how many refusals a calm excuses. Each needs its own fault and rivals.
- v0.4.0's sweeps may still pass a loan, and a recovery may still revive a refused write. Both excuses name the node or the sequences.
