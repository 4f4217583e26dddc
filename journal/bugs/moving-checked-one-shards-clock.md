# The import and the way back checked one shard's clock, once

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One primary of a Valkey cluster was a minute behind. The import exited with 0 and without 105 of 300 live holds, and `--verify` said that the two agreed. With that clock a minute ahead, the way back lost as many.

**Cause.** Both asked only the shard that has the seal's key, and only at the start. `--verify` asked none, and left out of both sides what was due by Baton's clock.

**Fix.** The import checks every primary at each survey, and `--verify` before it compares. The way back checks them at each audit and each new connection, and waits while one is ahead. So a successor's clock counts too, and one that is set later. A reading runs on by the steady clock and allows for its round trip. The cluster's clock is read anew before a refusal, and before the end.

**Tests.** `TestMovingChecksTheClockOfEveryShard` and `TestMovingNoticesAClockThatIsSetMeanwhile`.

**Cost.** One `TIME` for each primary in a survey or audit.

**Limit.** A Redis whose clock jumps ahead expires keys by itself. It lacks them until they expire or change in Baton.
