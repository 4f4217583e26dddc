# One `CONFIG GET` hung a worker for minutes

**Found by** an independent tester of access and heavy load (a model).

**How it showed.** Any user could send 15,000 patterns of 1,024 `?` to each node, and nobody could write.

**Cause.** Each pattern was compiled again for each setting, on the event loop, and nothing bounded their number. `COMMAND LIST` and a large `BATON ADMIN` were slow in the same way, and a connection's turn ended only after 512 commands.

**Fix.** Patterns are compiled once, and may have 2 KiB in all. Without the admin right, `BATON ADMIN` takes 4 KiB. On a node, a turn also ends after a local command or transaction once it has lasted 2 ms.

**Test.** `TestConfigGetBoundsItsPatterns`.

**Cost.** One reading of the clock for each local command or transaction. Not measured.
