# The checker missed sweeps that passed a transaction, and needless `UNKNOWN`s

**Found by** independent testers (models), whose finds the simulator and the fault runner had passed.

**Cause.** The workload never flushed or counted, and swept only counters, which never go. Any `UNKNOWN` was right if it came at the timeout, outside a calm.

## Sweeps

The family `sweeps`, and the fault runner's `--sweeps`, send `KEYS`, `SCAN`, `DBSIZE` and `FLUSHALL` while a transaction is under way or has just been seen. Some of those renew holds of 1 to 40 ms as they end.
A flush is a write in each group's search. A sweep is placed among the versions of each key that it covers, in the graph of `P10 serial`. A count must lie between the keys that surely and perhaps existed.

| Planted bug | First seed that caught it |
|---|--:|
| `scan-hides-a-lent-key` | 2 |
| `scan-passes-a-loan` | 6 |
| `flush-passes-a-loan` | 4 |
| `flush-passes-a-loan-of-new-keys` | 27 |

It found [one more](count-passed-a-transaction.md). It cannot see a lifetime that begins at the loan instead of the commit, since both are within the call. Only scripted tests guard that.
Its first form raised a false alarm when a sweep hid a hash whose fields were all due, and another field was set before they expired. It now follows each field.

## Doubt

`P8 cause` demands one of P8's causes for each `UNKNOWN` from a gateway. An outage takes a recorded fault, and is ruled out if each of the call's partitions saved another write while it waited.
The planted `write-stays-with-the-old-active` breaks it at `gateway` seed 4, and did in the fault runner's first run of 15 s.

Its first form had no exceptions for transactions and messages, and failed 16 of 500 seeds. Those that we traced had two causes, for which it now allows.

- **A partition serves, and yet a write needs more.** A transaction needs its home to reach its lenders. After a restart of all nodes, a message is [held for 0.8 s](counts-low-after-failover.md), and with it its gateway's writes to that partition. So where such a call was stuck, any fault counts until 1.5 s after its end.
- **A timeout of 200 ms is too short for the simulated machines.** With syncs of 8 ms, transactions that waited for each other got `UNKNOWN` with no fault. A gateway keeps a sixteenth of its timeout for taking one back, which is then 12 ms. That [has been fixed](slow-disks-left-transactions-in-doubt.md). At that timeout the rule judges only lost ids and replies.
