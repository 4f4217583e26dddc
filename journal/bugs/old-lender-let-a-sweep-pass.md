# The checker held a lender of v0.4.0 to a later promise

**Found by** the fault runner, in `--mixed v0.4.0` with seed 2, as `P10 serial`.

**How it showed.** A transaction made a counter in partition 6. A consumer got its home's part, of partition 9, and 10 ms later a `KEYS` was sent, which lacked the counter. Partition 6 first showed its part 38 ms after that.

**Cause.** Both gateways and the home ran this code, but the active of partition 6 ran v0.4.0, whose sweeps [pass loans](sweeps-passed-loans.md). v0.4.1 mended that. The checker did not know which release a node ran.

**Fix.** A mixed run records each change of release. A `KEYS` or `SCAN` may see a key as it was before a transaction across partitions made or removed it, only if all of these hold:

- The partition's active ran v0.4.0 during the sweep. The actives are taken to be the nodes that answered its direct calls meanwhile, last before and first after.
- When the sweep began, the transaction was unanswered, no consumer had that partition's part, and no later write of the key had been seen.

**Test.** `TestOnlyALenderOfTheOldestReleaseMayLetASweepPassALoan`, six of whose seven cases must still fail the check.

**Left.** v0.4.0's flushes, counts and hidden due keys get no such allowance, so `--sweeps` with `--mixed v0.4.0` can still fail.
