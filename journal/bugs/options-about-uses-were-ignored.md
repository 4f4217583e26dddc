# Options about a key's uses were accepted and ignored

**Found by** the authors, who listed them in the journal.

**How it showed.** In a cache, reads counted as uses in spite of `CLIENT NO-TOUCH ON`. `RESTORE` dropped its `IDLETIME` and `FREQ`. And `PUBSUB NUMPAT` counted the prefixes of `BCAST`.

**Cause.** The options were accepted before anything was evicted. A gateway's watch is a topic with no subscriber, and `NUMPAT` counted topics.

**Fix.** `RESTORE` sets the key's note, with at most 100 days of idleness, since a note has 32 bits. A gateway puts `NOTOUCH` before such a connection's requests, as it does `BRIEF`, and the setting goes with the connection at a handover or a crash. `NUMPAT` counts the patterns that have subscribers.

**What a tester of the fix (a model) found.** Nodes' own clients and blocking pops still ignored the option. And a gateway put `NOTOUCH` into a request as it was queued, by the links that were up then, so a node of v0.5.0 that came back answered `ERR syntax error`. It is now added at each sending, if that link's node knows it.

**Tests.** `TestNoTouchFailsNoCommandWhileNodesOfTheLastReleaseRestart`, and those of `gateway/uses_options_test.go`.

**Cost.** `CLUSTER IDENTITY` has one more field, `notouch`. A node without it still ignores the option. A connection with the option never takes the short way.

**What is left.** A wait carries no `NOTOUCH`, so a blocking read of a Redis stream always counts as a use. We first had it never count, which a tester found worse. `INFO` has no figures of tracking, and `OBJECT ENCODING` gives only the nearest name. The manual says so.
