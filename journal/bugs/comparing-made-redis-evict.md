# Comparing keys made Redis evict some

**Found by** an independent tester of the way back (a model).

**How it showed.** Redis had 2,000 values of 100 KB, and 15% of room below its `maxmemory`. `import --verify` made it evict 685 keys, and [the way back's comparison](way-back-trusted-old-values.md) 478.

**Cause.** Both asked for hundreds of values at once, and replies that wait in Redis count towards its `maxmemory`. A live import copied keys in the same way.

**Fix.** All three first ask for the keys' sizes, and then for 1 MiB of values at a time. From a server that tells no sizes they ask for 16.
At first the sizes were Redis's estimates, from five elements. Another tester (a model) found that a hash with one large field passed for a small one, so all elements are counted.

**Test.** `TestComparingLargeValuesMakesRedisEvictNothing`, `TestVerifyingUnevenValuesMakesRedisEvictNothing`.

**Cost.** One more command for each key, and a round trip for each MiB, which were not measured. The manual's speed of verifying is from before.
