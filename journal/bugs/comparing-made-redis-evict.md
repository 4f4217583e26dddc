# Comparing keys made Redis evict some

**Found by** an independent tester of the way back (a model).

**How it showed.** Redis had 2,000 values of 100 KB, and 15% of room below its `maxmemory`. `import --verify` made it evict 685 keys, and [the way back's comparison](way-back-trusted-old-values.md) 478.

**Cause.** Both asked for hundreds of values at once, and replies that wait in Redis count towards its `maxmemory`. A live import copied keys in the same way.

**Fix.** All three first ask for the keys' sizes, and then for 1 MiB of values at a time. From a server that tells no sizes they ask for 16.
At first the sizes were Redis's estimates, from five elements. Another tester (a model) found that a hash with one large field passed for a small one, so all elements are counted.

**Test.** `TestComparingLargeValuesMakesRedisEvictNothing`, `TestVerifyingUnevenValuesMakesRedisEvictNothing`.

**Cost.** One more command for each key, and a round trip for each MiB. With `go run ./benchmarks moving --keys 300000 --repeats 1`, three times each in turn, verifying strings went from 134,000 keys a second (129,000–146,000) to 126,000 (112,000–126,000). Hashes and live imports had medians within or above the old range.
Over a link of 10 ms, a tester's live import of 10,000 keys went from 1.3 s to 2.3 s, and to 9.1 s if the source refuses `MEMORY` (one run each).
