# A restart was quadratic in the number of copies

**Found by** an independent tester of the limits of size (a model).

**How it showed.** With the same 100,000 keys, a node loaded in 0.8 s with 4,096 partitions, and in 22 to 33 s with 16,384, on busy cores.

**Cause.** To choose each next copy, it asked all the remaining ones whether their partitions were waiting.

**Fix.** It asks them at most every 50 ms, and keeps them in that order.

**Test.** None in CI, since only time shows it. The tester's script now gives 0.2 s and 0.8 s.

**Cost.** A copy that becomes awaited moves up as much as 50 ms later.
