# An import or a way back lost keys if clocks differed

**Found by** an independent tester of the code (a model), by reading.

**How it showed.** It was not seen on real clocks. An import on a machine whose clock was ahead would count live keys as expired, and a Baton or a Redis whose clock was ahead would expire them early, all with exit 0.

**Cause.** Deadlines travel as times of day, and nothing compared the clocks.

**Fix.** The import and `--verify` go by the cluster's clock. A live import refuses a source that is over 10 s behind the cluster, and the way back a Redis that is that far ahead. Shifting each deadline was not built: the two sides would then differ for `--verify`, and for applications that give times of day.

**Test.** `TestKeysExpireByTheClustersClock` and `TestMovingRefusesAClockThatWouldExpireKeysEarly`.

**Cost.** The clocks are compared only at the start, and a file has none to compare.
