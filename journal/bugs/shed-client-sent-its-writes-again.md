# A client that was closed to free memory sent its writes again

**Found by** a tester of the fix for [huge pipelines](huge-pipeline-ran-four-times.md) (a model).

**How it showed.** A pipeline had an `INCR` and sixty reads of 1 MiB, at a gateway with 16 MiB for its clients. The `INCR` ran and the connection was closed with no error, which makes stock clients send all of it again.

**Cause.** The budget closed whoever held the most, unless it was owed a popped element. Even that client was cut off behind its last element.

**Fix** (`client/dropping.go`). A connection that has ever written stays open. Errors take the place of its replies of over 1 KiB: `UNAVAILABLE` for a read, and `UNKNOWN` for a write. A trail gets the same errors, so that a successor makes the same bytes.

A reply that has begun to leave cannot be taken back. Those still count against the limit, and while they keep it passed, long replies are refused as they arrive. Others keep a quarter of the limit.

**Designs that were not built.**

- Sparing such a client, as one with elements is, lets any user who may write stop all pops for a minute, and doubles the memory.
- A cap on each client's replies fails slow readers of large pipelines when memory is not short.
- Asking whether the *current* pipeline has written needs its start, which a server cannot see.

**Tests.** `TestAClientThatHasWrittenLosesLongRepliesAndNotItsConnection` got `EOF` before the fix. The rest of `dropping_test.go` covers elements, half-sent replies and trails.

**Unfinished requests.** A client whose memory was mostly an unfinished request or transaction was still closed, and that was called a limit. A second reader called it a choice, rightly: with `INCR` and a large `MSET` in one pipeline, the connection was reset while the client was still sending, so it never read the reply to its `INCR`.
Such a client now has the rest of its pipeline refused. The parser passes over the request as it arrives (`resp/skip.go`), and an open transaction is spoiled and freed. `TestAClientThatHasWrittenHasWhatIsUnfinishedRefused` got a broken pipe before.

**What is left.** Bad framing gets a protocol error and ends the connection, as with Valkey. Requests that are too large or that stall were [fixed later](oversized-request-repeated-earlier-writes.md).
