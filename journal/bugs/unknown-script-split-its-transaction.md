# An unknown script split its transaction

**Found by** a reading of the known issues, and of other systems' reports.

**How it showed.** With no fault, a pool loaded a script through one gateway and ran `MULTI`, `INCR paid`, `EVALSHA`, `EXEC` through another. The payment was saved and the seat was not.
A handover did the same, and so did 1,500 scripts that were each sent once.

**Cause.** As in Redis, a miss let the rest run. But each gateway and node has its own cache, and that dropped `SCRIPT LOAD`'s scripts to make room for `EVAL`'s.
A node also looked a script up again as it ran, so a flush on another thread could split a transaction that had passed the check.

**Fix.** A script is looked for when it is queued and again at `EXEC`, and a miss aborts the transaction. From then on the transaction holds its scripts. One that an earlier command of the transaction brings counts as known.
`SCRIPT LOAD` and `EVAL` each have the cache's bounds to themselves. With one bound and `EVAL`'s dropped first, a cache full of stale loaded scripts would have left one place for all the rest.

Four ways to say so were tried, the first three on a mock server:

| The `EVALSHA` gets | `EXEC` gets | phpredis 5.3 | ioredis | redis-py |
|---|---|---|---|---|
| `NOSCRIPT` | `EXECABORT` | Waits out its timeout | Throws, **and runs the script by itself** | `NoScriptError` |
| `QUEUED` | `EXECABORT` | Waits out its timeout | Throws | `ExecAbortError`, so code that reloads at `NoScriptError` never does |
| `QUEUED` | `NOSCRIPT` for each command | An array, which looks like success | Resolves | `NoScriptError` |
| **`EXECABORT`** | **`NOSCRIPT`** | Throws at once | Throws | `NoScriptError` |

The first was the plan, and would have sold the seat without its payment.

**Tests.** `TestAnUnknownScriptAbortsItsTransaction` and the four after it, `TestEvalNeverPushesOutALoadedScript`, and with stock clients `TestNoClientRunsAPartOfATransactionWhoseScriptIsUnknown`.

**Cost.** It differs from Redis. The cache can be twice as large. phpredis 5.3 still waits out its timeout if the script goes between its queueing and `EXEC`.
After a flush, ioredis goes on naming the script by its hash in transactions until it has run it outside one or has reconnected, as it does with Redis.
