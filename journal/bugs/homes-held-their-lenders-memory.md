# Homes held the memory that their lenders needed

**Found by** an independent tester of the clients (a model).

**How it showed.** On nodes sized for 512 MiB, thirty clients sent bare `MGET`s of 20 values of 100 KB. All 120 got
`UNAVAILABLE` from nearly idle nodes, and so did a plain `GET` on another gateway. Transactions did the same.

**Cause.** A home counted what it had borrowed in the allowance for replies, and kept that while it waited for its other
lenders. Those needed the same pool, so nothing moved until a deadline.

**Fix.** What a home borrows has a pool of its own, which comes before replies in the allowance's order. The same mistake
was in two more places: a home kept its reply's memory between attempts, and a home or lender kept it while it waited for
a loan. Both give it back now. A home that lacks room waits with nothing, for the whole of what its lenders sent.

**Test.** `TestHomesLeaveTheirLendersTheMemoryForReplies`. The tester's load now gets 458 replies of 458.

**Cost.** The new pool is a quarter on top of the allowance.

**What is left.** Twelve clients with `MGET`s of 50 MB, on three cores, get half of their replies (none before), and
`UNAVAILABLE` for the rest. A pool a hundred times the size does no better, so they do not wait for this memory.
