# A position has to exist before the first change does

A consumer's position looks like (branch, sequence) of the last change seen. Each case below loses changes silently under that
reading. They were found by tracing a crash through each step of the protocol; tests in `changes` hold the first four.

| Case | What would go wrong | What the package does |
|---|---|---|
| A quiet partition under `From: Now` | It has no event, so no position. A restart takes a new "now" and skips what came between. | `Follow` waits for every `OPEN`, and each reply is a position. |
| The same, for a named consumer | The first owner dies before its first commit, and the next takes its own "now". | The starting position is committed before anything is delivered. It costs one more `OPEN`, once in a name's life. |
| A snapshot cut short | The sink holds part of the keys. With no position, `From` would apply, and might be `Now`. | "Needs a snapshot" is itself a position. |
| Sequence 0 | It has no branch, and to the server a commit with no branch is no position. | It is committed with the oldest known branch. |
| A connection lost between `OPEN` and its rollback | The old position would be paired with the new failover log, which lacks its branch, and the rollback would go to 0. | A log enters a position only with an event of its stream. |

The fourth was a wrong guess. The fake cluster gave sequence 0 the first branch, so every test passed, and only reading the server's
rollback code showed the difference. The fake now does as the server does.

The server also refuses a commit that is ahead of the partition, which happens when a forced recovery lands between `Poll` and
`Commit`. At first `Commit` returned that error, and the fraud example exited in each of three runs under rewinds. Nothing is wrong at
that point, as the rollback is on its way, so `Commit` now skips that partition.

## Fencing the sink

A stale token stops a deposed process from moving a position, but not from writing the batch that it already holds. For plain
changes a sink can compare sequences. That fails for a late `snapshot-begin`, which wipes the partition after the successor has filled
it, and has no sequence to compare. So events carry the claim's token, which only grows, and a shared sink keeps the highest.

That example first seemed to need only a map in memory. But one shopper's seats lie in many partitions, so in many processes, and a
process that takes over resumes from the committed position with none of the earlier holds. A named consumer's state has to be shared
and to outlive its processes, which is why it was in SQLite. [That did not scale](examples.md), and it now counts within a section.
