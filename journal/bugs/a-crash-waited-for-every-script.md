# After a hidden crash, every client waited for every script

**Found by** an independent tester of the clients (a model). v0.5.0 has it too.

**How it showed.** With 2,000 cached scripts of 7 KB, all connections stood for 3.4 to 3.8 s after a crash. go-redis with a timeout of 2 s sent again, and 22 to 31 of 32 `INCR`s ran twice.

**Cause.** The next gateway compiled the whole cache before it took any connection.

**Fix.** A gateway runs no script, and these had compiled before. So a restored one is not compiled, and is searched for `PUBLISH` only at its first use. The same crashes now cost 0.15 to 0.18 s. A handover gains the same.

**Test.** `TestARestoredScriptIsKnownWithoutBeingParsed`, which counts allocations: 43,000 if it compiles.

**Cost.** That search runs once on a worker.
