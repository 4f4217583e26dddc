# A limited user's transaction was saved without its refused message

**Found by** an independent tester of the fixes to access (a model).

**How it showed.** A user with `prefix=cart:` sent `MULTI`, `SET cart:1`, `PUBLISH orders` and `EXEC`. The `SET` was saved, on a node and on a gateway. Valkey aborts the transaction.

**Cause.** Keys were checked when a command was queued, but a channel only when it ran, in three places.

**Fix.** The channel is checked with the keys, and those three checks are gone.

**Test.** `TestAForbiddenChannelAbortsItsTransaction`.

**Cost.** None.
