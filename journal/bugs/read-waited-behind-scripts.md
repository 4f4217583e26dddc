# `CHANGES.READ` waited for one slow script after another

**Found by** an independent tester of the core (a model).

**How it showed.** Twelve consumers without `ACCEPT overwrite` followed a partition with a busy bitmap and slow scripts. A `READ` took over 10 s, with no fault.

**Cause.** To work out the whole string, a batch waited for its turn on the keys, with no deadline, and kept its thread meanwhile. Sixteen batches share two threads, so the last waited for eight scripts.

**Fix** (`partition/recall.go`). A batch waits 50 ms, leaves the line, and works the string out from the log or the snapshot. If only the keys in memory can show it, the search becomes a job of its own, which no `READ` waits for. The longest `READ` of the same script is 0.7 s.

**Test.** `TestASearchDoesNotWaitLongForBusyKeys`.

**Cost.** Beside scripts of over 50 ms, such consumers make the node read more from its disk.
