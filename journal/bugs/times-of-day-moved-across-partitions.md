# Times of day moved in a script across partitions

**Found by** an independent tester who checked a record of requests (a model).

**How it showed.** After a role change, a key had `PXAT T`, and a script across partitions read T − 38. What the script set to T was stored as T + 39.

**Cause.** A borrowed key's deadlines are shifted by the difference between the two partitions' times, so that no life is cut short. Deadlines that were given or read as times of day were shifted too.

**Fix.** The two functions that convert a time of day take that shift out again for a borrowed key. A key that is renamed or copied into another partition still keeps its lifetime, and not its time of day.

**Test.** `TestATimeOfDayIsTheSameInAPartitionWhoseTimeLags`.

**Cost.** None that is known.
