# Popping over 128 elements made the next command walk the whole list

**Found by** an independent tester of commands (a model).

**How it showed.** `LPOP q 200` on a list of 8 million took 245 ms each time, on the event loop, and healthy nodes were failed over.

**Cause.** Removing a long run drops whole subtrees, so the list's size in bytes becomes unknown. The estimate of a command's size, which must take constant time, asked for the exact figure.

**Fix.** Estimates, `MEMORY USAGE` among them, use `AboutBytes`, which samples eight elements of such a list. Counting the removed elements was rejected: a replica would pay for a large `LTRIM` on its event loop.

**Tests.** `TestAListsSizeIsEstimatedWithoutCountingIt`, `TestAPopsSizeComesFromASample`.

**Cost.** None measured. The same pops take 2 ms. A list with a few huge elements among many small ones may be underestimated.
