# Of two clocks, the one that had been set back won

**Found by** a reading of the journal (by a model), and then shown with a patched clock.

**How it showed.** Two nodes stopped, and one came back an hour behind. A key that was to expire at a time of day 10 s away got 3,610 s.

**Cause.** The median of an even number of clocks was the earlier one. The logs were ahead of it, which passed for a correction of all clocks.

**Fix.** When the clocks are split in half, a half that shows a time which has passed loses. That goes by the logs at a start, and by the steady clock afterwards, which would otherwise slew towards the wrong one.

A clock that is behind by less than the stop lasted cannot be told from the other being ahead. The earlier then still wins, since the later might end every hold, and status names the node that differs.

**Test.** `TestOfTwoClocksTheOneThatIsBehindTheLogLoses`. `TestKnownIssueOfTwoClocksOneThatIsBehindByLessThanTheStopWins` shows what is left.

**Cost.** None.
