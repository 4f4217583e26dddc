# A stock client's resend after a lost connection runs twice

**Found by** a reading of the journal (by a model). It stays, as a limit.

**How it shows.** A node or gateway dies after a write is saved and before its reply arrives. go-redis, ioredis and redis-py send the write again, and an `INCR` counts twice.

**Why there is no fix.** The resend has the same bytes as a second `INCR`, on a new connection, and carries no id. Taking an equal command for a repeat would drop real writes. The dead process sends no reply that could be worded otherwise.
Only the sender can number its writes. A gateway does, which covers every failure but its own, and the manual's recipes carry ids.

**Test.** `e2e/known/resend_runs_twice.py` is expected to fail.
