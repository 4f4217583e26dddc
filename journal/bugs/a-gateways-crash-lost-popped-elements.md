# A gateway's crash lost popped elements

**Found by** a reading of the known issues, which called it unfixable.

**How it showed.** With 16 workers and ten kills, a supervised gateway lost 84 to 147 elements. `--hide-crashes` saved those of `LPOP`, but still lost 95 to 114 of `BLPOP`'s. Valkey, syncing each write, lost 89 to 129.

**Cause.** No node can tell whether a reply reached its client. The supervisor can, by a trail. But trails were off by default, a blocking pop broke its trail, and so did a reply of over 256 KiB.

**Fix.** A supervised gateway gives a connection a trail at its first pop. Trails for all would cost each command a quarter more time (25.2 to 31.7 µs).

- A pop is any command that hands over what it removes, `XREADGROUP`, a transaction with one of those, or a script whose source names one. Counting every script that may write would have put the on-sale on the trail.
- A pop waits until the trail is whole, and a command that would break it waits for the elements before it.
- A transaction shows that it pops only after its `MULTI` has been answered. So a trail can begin with made-up input, whose replies count as written. A read from `$` begins one the same way, once its ids are known.
- Each try of a blocking pop is marked, since its null is not the client's reply. The pop's start is logged, so it keeps the rest of its time.
- A trail that pops may borrow a ring of up to 32 MiB. One of those for each of 16,000 connections would take 2 TiB of addresses, which some arm64 kernels lack.

Scripts were kept in a list that only grew, and was emptied when it was full. So a crash revived flushed scripts, and after one user's flood dropped the others'. The list now follows each change of the cache.
A bundle of bare writes has one number for several commands, and so breaks its trail.

**Tests.** `TestASupervisedGatewaysCrashLosesNoPoppedElement`, `TestACrashRevivesNoFlushedScriptAndDropsNoOther`, those in `gateway/trailing_pops_test.go`, and `TestANullTryOfABlockingPopIsNotItsReply`.

**Cost.** Connections that pop pay for a trail, and one that alternates pops and commands that break it waits for a sync at each. The trails have a new layout, so a crash that brings up the other release closes every connection.

**Two more ways, found by a second reader.**

- A crash in a gateway's first second ended the supervisor, lest some input crash every gateway in turn. It now gives up at the third such crash in a row (`TestAPopOutlivesACrashInAGatewaysFirstSecond`).
- A pop whose partition did not answer the next gateway within half a timeout had its connection closed, though the pop then ran. A number now says that its connection pops. Such a connection waits apart, for ten minutes at most, while the others are served (`TestAPopOutlivesACrashBesideAnOutage`). Those that wait come back together, once all their partitions have answered.

[Four more](pops-ran-without-a-trail.md) were pops that ran without a trail.

A crash in a handover or a takeover has [its own file](a-crash-in-a-handover-lost-popped-elements.md), as have [pops that had no trail](pops-ran-without-a-trail.md).

An element is also lost with the machine, on a connection with a CBC cipher ([other TLS is kept](a-crash-closed-connections-with-tls.md)), and in the other cases that the manual lists under "Hiding a crash".
