# The traffic between zones

A trial of v0.4.1 (e4f9a9eb) as a newcomer would use it found that the manual never mentioned what zones cost. So we counted the bytes that cross them.

Six nodes ran in three network namespaces on one machine, with TLS and 128 partitions. The on-sale ran from one zone, at 5,000 operations a second.

| Crossing zones | Bytes an operation: median (range) | Runs |
|---|--:|--:|
| Between nodes | 355 (322 to 400) | 6 |
| Gateway | 307 (267 to 344) | 3 |
| Gateway and two consumers | 466 (423 to 515) | 3 |
| Reading a 2.5 KB seat map in another zone, 4 connections | 2,002 (1,996 to 2,010) | 3 |
| The same with 500 connections, whose reads are shared | 311 (284 to 314) | 3 |

The last two rows are from `valkey-benchmark`. The [manual's](../docs/production.md#zones) 820 bytes are the first and third rows together. Larger batches probably cost less, but no higher rate and no later release was measured.

Reads from a copy in the caller's zone would remove most of the gateway's share for large values. They are not built.
