# Publishers that outran a partition grew a gateway's memory without bound

**Found by** an independent tester of the gateway (a model).

**How it showed.** With a buffer limit of 64 MiB, 40 publishers of 1 MB took a gateway to 2.2 GiB in 10 s.

**Cause.** A letter is never withdrawn, and is charged to nobody once its client has had `UNKNOWN`. The bound of 8 MiB held only if no letter at all had been answered for a timeout.

**Fix.** It holds as soon as the oldest letter has waited for a timeout. The same case then reached 284 MiB.

**Test.** `TestMessagesThatOutrunTheirPartitionAreRefused`.

**Cost.** In such an overload `PUBLISH` gets `UNAVAILABLE` at once.
