# Where the work stands

Delete each line when it is done.

## CI fails

Mend these before anything else. The loads that fail are new, but they are fault tests, so they stay as they are.

- **`baton-faults run --seed 1`** failed once, on cores that two runs shared: three `MGET`s of one long pipeline got `UNAVAILABLE` at the timeout (`P8 answered`), 3 s after a kill. Not traced.
- **Time.** The simulated tests and the planted bugs took over 14 minutes, and the other jobs 17 more beside other work, against an aim of 18 for everything. Since then the sample has been split, and four planted bugs that took over 80 seeds are left to their tests. The longest parts are now two gateway tests of 6 and 8 minutes under the race detector.

## What second readers found

- `e2e/testdata/format-5.zip` predates shared loans and floors, and must be written again.

## Known bugs, which come before any speed work

- **Losses that a server can fix,** in `docs/known-issues.md`, each with a case: a supervised gateway's crash during a handover or a takeover; and a client that is closed in silence to free memory. `NOSCRIPT` at a handover under a `WATCH` also remains.
- One simulated seed in 615 [still fails `P8 answered`](rivals-and-faults.md#what-is-left), at level 4 with very slow saves.
- A bare write that is sent just as its home goes out gets `UNKNOWN`, as a `SET` would: only the home knows whether it has committed. What could be mended is that it then holds up its connection's healthy partitions.
- Not traced: the order of messages that broke once with rarer ticks was not found again in 2,250 seeds.
- By reading only: if a copy with a full disk restarts in the middle of a search for history, an unnamed stream there may wait until it has room.
- Not run yet: 10,000 new seeds; a new tester for the removal of level 3; a [check of all promises](promises-under-faults.md) at a high rate.

## Ground

- Links still share the sessions' reader, and `Copy` has 346 methods, against an aim of 220.
- The gateway has no `lane` package, and its handover is still in `client`.
- `docs/formats.md` was not rewritten for level 5, and `once.md` is still in the manual, marked as internal.

## Speed

None has begun. `scripts/cost` counts instructions, and `go run ./benchmarks onsale` prints the two rates.

- [`patches/speed-prototypes-on-the-split.patch`](patches/speed-prototypes-on-the-split.patch) has all the prototypes, carried onto 78ecd947. It builds there, and has not been run. Its switches must not ship. Credit's prototype has not been carried over.
- The family `pipelines` caught the two bugs in the prototype's gate in only 2 of 47 and 1 of 100 seeds. So give any change to gates hundreds.
- [Atomic bare commands](bare-commands.md) made `MSET` of random keys 2 to 10 times slower, and of contended keys about 15 times.

## Features

Buckets and old RDB files are done. The standby, tracking, eviction, the audit trail, the dashboard, defaults that fit a container, and the cut of the manual have not begun.

## Large clusters

- [The pulse](pulse.md) has not run on more than 36 real nodes, nor across machines. The slowest request at a kill and a freeze needs a quiet machine, old beside new.
- About one simulated run in 500 fails `P8 answered` at a starvation: a transaction that has waited for lent keys has too little time left for the 1.2 s, and gets `UNKNOWN`. A gateway could take it back first, or not count that wait.
- Not traced: a node with 3% of a core kept its roles for 8 s on a crowded machine, and 23 writes were left in doubt.
- No second reader yet: `strandedLoan` seeds its gateway with a node that has no copy, and the simulator has the fault of starvation.
