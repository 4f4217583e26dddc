# redis-py, redis-rb and go-redis repeated a pipeline's writes with no connection lost

**Found by** independent testers of stock clients and of direct clients, and a reading of the journal (all models).

**How it showed.** While one partition was down, redis-py ran a pipeline's `INCR` on another node three or four times. With `DisableIdentity`, go-redis counted a late `INCR` four times. A planned move in the middle of a pipeline made redis-rb 4.8 apply its first part twice.

**Cause.** Each sends a whole pipeline again on some error: redis-py on any `CLUSTERDOWN`, go-redis on a first `TRYAGAIN` or `CLUSTERDOWN`, and redis-rb on any `MOVED` or `ASK` (their sources were read). Only a go-redis that named itself was spared.

**Fix.** A session knows its client's library by name, or else guesses from the first command, and words refusals for it (`front/session/dialect.go`). redis-py gets `TRYAGAIN` for `CLUSTERDOWN`. Version 4.3 cannot be told from any other nameless client that writes in upper case, so they all do. go-redis is known by its `hello`.

Two parts have no exact fix, since RESP does not mark where a pipeline begins or ends:

- **redis-rb.** It gets `TRYAGAIN` for `MOVED` while an earlier write is owed its reply. But it writes each command by itself, so the head of a pipeline may be answered before its tail arrives, and then looks like a finished request. `MOVED`, `ASK` and a closed connection all make it resend. Any other error leaves its map old for good. So the manual says that its pipelines need a gateway.
- **The order of a late tail.** A part that arrives after a refusal was sent may run before the refused part is sent again. Keeping the refusal for a second would bounce a client that had just been redirected back to this node, until it gave up.

**Test.** `TestRedisPyIsNeverToldThatTheClusterIsDown`, `TestGoRedisIsKnownWithoutItsName` and `TestRedisRbIsNotRedirectedBehindAWriteThatRan`. `TestGoRedisRepeatsNoWriteThatArrivesAfterARefusal` found its key by `CLUSTERDOWN` on a nameless connection, and now looks for the same text under either code.

**Cost.** redis-py raises `ClusterError` after 16 tries, where it raised `ClusterDownError`. A nameless program that writes in upper case sees `TRYAGAIN` where it saw `CLUSTERDOWN`; both mean the same to it.
