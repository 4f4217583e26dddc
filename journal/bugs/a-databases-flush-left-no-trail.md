# `FLUSHDB` above database 0 left no line in the audit trail

**Found by** [a newcomer's trial](../newcomers-trial.md) of the manual (a model).

**How it showed.** Emptying database 1 was not logged, though `FLUSHALL` "and the like" are. `baton limit` was logged as `baton database`, which is no command.

**Cause.** There `FLUSHDB` is a plain write, which may run in a script or transaction, and operators' commands were noted only where they are dispatched. A request's line had the name of its op.

**Fix.** The flush itself keeps a note, which the node logs after the job's last run, as it does a script's refusals. A request that sets a limit is logged as `baton limit`.

`baton forget` still shows as `changes.forget`. A node cannot tell it from another client that sends that command, and the manual now gives the name.

**Test.** `TestEveryFlushOfADatabaseLeavesATrail`.

**Cost.** A line for each flush, up to the 120 in a minute that a user's operations get.
