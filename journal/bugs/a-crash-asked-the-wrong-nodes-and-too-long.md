# After a crash, a gateway asked the wrong nodes about its writes, and for too long

**Found by** three independent testers (models), the first by reading.

| How it showed | Cause | Fix |
|---|---|---|
| One of `--nodes` had passed to another cluster, which answered first. It knew none of the writes, so they got `UNKNOWN`. | The links check each node's cluster, but the inquiry has connections of its own. | It takes answers only from the crashed gateway's cluster. |
| A crash met a promotion. A `BLPOP` from before the mark hung, and its element was nowhere. | It asked only the old region. | It asks `--peer` too, and takes the answers of a standby that has been promoted. |
| A crash met an outage. `UNKNOWN` came after 2.3 s, so a client with a timeout of 2.2 s had sent its `INCR` again. | The wait began at the crash, and the reply was then held for a pause that had long passed. | Each connection waits only for the rest of its command's timeout, and its pause counts from the crash. `UNKNOWN` now comes at 1.8 s. |

**Wrong guesses.** We first wrote that another cluster would have the writes run twice, as a fake node did. A real one says `gone` for an id that it lacks. And we first asked for a node's identity in a round trip of its own. At 100 ms from the nodes, that left 12 of 18 `INCR`s in doubt. It now goes out with the first questions.

**Tests.** `TestAnInquiryTakesNoAnswerFromAnotherCluster`, `TestAnInquiryTakesTheAnswerOfAPromotedStandby` and `TestACrashInAnOutageGivesAWriteNoSecondTimeout`. The round trips and the pause were shown only by the testers' scripts.

**Cost.** A write that was nearly due at the crash gets as little as an eighth of a timeout for its outcome to be learned.
