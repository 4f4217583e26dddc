# `TIME` went back between a script across partitions and one in a single slot

**Found by** an independent tester of the core (a model).

**How it showed.** A change of active left a partition's time 40 ms late. One client pushed `TIME` onto a list, by a script that named a key of that partition every other time. Half the stamps went back.

**Cause.** A script runs at its home's time. Neither the home nor the lender knew what the other had told.

**Fix.** Each copy keeps the latest time that it has told or heard of, and `TIME` is later than that. Grants, returns and confirmations carry it. It moves neither the log's time nor the deadlines' clock, which would end lives early. No log has it, so a new active that finds a recent transaction across partitions in its log starts it at its node's clock.
Waiting for the later clock would be exact, but each such script would keep its keys for the whole lag, for up to 50 s after a failover.

**Test.** `TestTimeGoesOnAcrossPartitions`, `TestTimeGoesOnWhenAPartitionMovesAfterHearingALaterOne`.

**Cost.** A number in each of those messages, which older nodes ignore. In the partition that is behind, `TIME` is then ahead of the deadlines' clock by up to the difference, and gains only a microsecond a call until that clock catches up.

**What is left.** A time that is over 500 ms ahead is ignored, so that one wrong clock cannot stop `TIME` for long (`TestKnownIssueTimeGoesBackBetweenClocksThatAreFarApart`). By reading, a change of active also forgets a time that is still ahead, if only reads brought it, or if it is past the new node's clock.
