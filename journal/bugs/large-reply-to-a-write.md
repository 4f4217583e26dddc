# Through a gateway, a write with a reply of over 32 MiB is refused

**Found by** an independent tester of commands (a model). It is not fixed.

**How it shows.** `MULTI`, `INCR` and three `GET`s of 12 MiB get an error through a gateway, and nothing changes. A node runs them.

**Cause.** A numbered write's reply is saved in its record, so that a second sending gets it, and a record holds at most 32 MiB.

**What was tried.** A trial build ran such a write, gave its reply once, and saved an error in its place. That transaction then worked. But when the active was killed while it answered an `LPOP` of three such elements, the client got `UNKNOWN`, and all three were lost. P8 forbids that, so the refusal stays.
Saving one reply in several records would keep P8. It would change what every copy, snapshot and stream reads, and was not tried.

The case is `e2e/known/large_reply_to_a_write.py`.
