# After a role change, a blocking pop of the wrong type waited

**Found by** an independent tester of clients (a model). It came from the pause in which waiters gather at a new active, and was never released.

**How it showed.** A second after a move, `BLPOP` of a string waited out its timeout and gave null. Valkey gives `WRONGTYPE` at once.

**Cause.** Only a waiter's first look at its keys reports a wrong type, and the pause threw that look's result away.

**Fix.** A waiter that is to fail does not pause.

**Test.** `TestAPopOfTheWrongTypeFailsAtOnceAfterAFailover`.

**Cost.** None.
