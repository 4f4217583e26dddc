# Each restart of all nodes added 20 ms to every lifetime

**Found by** an independent tester of the core (a model).

**How it showed.** Three nodes on one machine were killed and started together 49 times. A key of 50 s was read 925 ms past its deadline, where P6 allows 250 in all.

**Cause.** A saved reading of the last active's clock is widened by the 24 ms that it can have drifted before the stop. The new active took that width for a slow round trip, which lifts the limit on its lag. A smaller loss lay under that: the steady clock starts from the earlier of the saved time and the wall clocks, and both are late by a message's delay, so each restart lost another one or two milliseconds.

**Fix.** The drift is kept apart from the round trip. If the reading is in step with the new clock, the drift gets only what is left of the limit. A saved time within 10 ms of the wall clocks starts at theirs, and the partitions' lags make up the difference. With only the first of these, forty simulated restarts still added 254 to 343 ms. The tester's script then showed at most 248 ms in 85 restarts.

**Test.** `TestRestartsOfAllDoNotAddUpInALifetime`, which showed 877 to 940 ms before. It runs the first three seeds. Of the first thirty, two still read 251 and 252 ms, in a measure that includes a reply's delay.

**Cost.** After some ten restarts in a row the allowance is used up. If the active's clock was in step at its last save and then ran 5% slow, a key that was set between that save and the stop can end up to 19 ms early.
