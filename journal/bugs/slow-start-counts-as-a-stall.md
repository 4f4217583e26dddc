# A named consumer that was slow to start never started

**Found by** a stress run of the way back (by a model).

**How it showed.** With `--from now` and `--stall-limit 1s`, both processes warned that they made no progress, and never logged `following`. With the default limit it would take a partition that is down for a minute at the start.

**Cause.** The time inside `Follow` counted as the caller's being idle. The process then kept itself off the member list, for which `Follow` was waiting.

**Fix.** That time counts as a `Poll` does.

**Test.** `TestFollowReturnsThoughItTakesLongerThanTheStallLimit`.

**Cost.** None.
