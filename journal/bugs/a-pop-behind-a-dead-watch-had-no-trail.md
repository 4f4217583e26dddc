# A pop behind a dead WATCH had no trail

**Found by** an independent tester (a model), who tried pops under a crash in 44 states of a connection.

**How it showed.** A connection's first `WATCH` had been refused, or had come before a hidden crash. A plain `LPOP` then ran, the gateway crashed, and the element was lost.

**Cause.** A trail that begins behind a `WATCH` starts with a made-up one on the same keys. Such a watch has no keys, so no trail was begun, on the ground that its `EXEC` could take nothing. But the pop need not be in a transaction.

**Fix.** The made-up `WATCH` then names the empty key. It is never run or checked, since its reply is on the trail.

**Test.** Two pipelines of `TestAPipelineGetsTheSameRepliesWhereverItsGatewaysCrash`. The one with an inherited watch failed before.
