# A write that a direct client gave up can land after newer ones

**Found by** a reading of the journal (by a model). It stays, as a limit.

**How it shows.** During a cut, a client times out and closes its socket. Its kernel goes on resending, and once the cut has healed the write ran up to 16 s late, over a newer one.

**Why there is no fix.** The request has no time, deadline or id. The node sees a request and then the end of the input, as from a client that sends, closes its side and waits for the reply, which must be served. The end may also arrive after the request has run. A connection that was silent during a cut looks like one that was idle.
The client can discard what is unsent, with `SO_LINGER` at 0. A gateway beside it numbers its writes, so that none lands after a later one.

**Test.** `e2e/known/abandoned_write_lands_late.py` is expected to fail.
