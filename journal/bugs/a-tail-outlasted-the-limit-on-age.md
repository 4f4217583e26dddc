# A tail outlasted `history-age` once its node had gone back

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Before the finish, a power cut left a tail. Its key was deleted, and the nodes went back to v0.4.1. With a limit of 10 s, the value was still in the `.tail` file 25 s later.

**Cause.** Tails are written at level 4 too, and v0.4.1 knows none.

**Fix.** At level 4 and under a limit on age, a tail's name ends in `.kept.tmp`. Earlier releases remove such a file when they start, and this one keeps it. Writing no tail there would lose acknowledged writes on nodes that never go back.

**Test.** `TestATailUnderALimitOnAgeGoesWithANodeThatGoesBack`.

**Cost.** Such a tail is also deleted by going back to v0.5.0, whose `baton orphans` does not list it. One that v0.5.0 wrote keeps its name.
