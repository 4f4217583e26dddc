# A large Redis stream went back to Redis 8.8 with a false lag

**Found by** an independent tester of moving in (a model).

**How it showed.** A group's `entries-read` and `lag` were 9,900 and 100 in Baton, and 3,000 and 7,000 in Redis.

**Cause.** Groups were created before `XSETID`, and Redis 8.8 lowers `ENTRIESREAD` to the entries added so far.

**Fix.** Each group's place is set again after the head. `--verify` still leaves that count out: one that an application has set above the entries added cannot be given to Redis 8.8 by any command.

**Test.** `TestTheWayBackKeepsAGroupsLag`.

**Cost.** One more command for each group of a large stream.
