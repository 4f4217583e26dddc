# One long command emptied its client's cache

**Found by** an independent tester of other systems' reports (a model).

**How it showed.** A tracking client sent `SADD` with 5,000 members, and got the null that means all keys.

**Cause.** The limit of 4,096 keys for one command was compared with its arguments.

**Fix.** It is compared with the keys.

**Test.** `TestALongCommandInvalidatesOnlyItsKey`.

**Cost.** A tracking client's keys are counted before they are used.
