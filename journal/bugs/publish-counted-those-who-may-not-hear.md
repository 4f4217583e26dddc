# `PUBLISH` counted subscribers who may not hear it

**Found by** a reading of the hub (by a model).

**How it showed.** Four clients had the pattern `*`, and one of them was limited to the prefix `b:`. `PUBLISH a:1` gave 4, though only three may hear it.

**Cause.** A hub applied limits when it pushed a message, but not when it counted.

**Fix.** It counts by the same limits, for patterns and for the channels of key events. A courier's subscribers are of many users, so it tells the hub how many have each set of limits.

**Test.** `TestPublishCountsOnlyThoseWhoMayHearIt`, through a gateway and on a node.

**Cost.** A message checks the limits of each listener whose pattern it matches. Beside a node of v0.4.0 the count can be as before.
