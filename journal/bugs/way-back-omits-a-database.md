# The way back into a Redis cluster left out a database that was first used later

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** 500 keys in database 3 never arrived, even in a later run, and both exited with 0.

**Cause.** It followed the databases that were in use when it started, and a later run began the new one from now.

**Fix.** It follows all sixteen, as it did into one server. A change to one that Redis lacks stops it with an error.

**Test.** `TestTheWayBackFollowsADatabaseThatIsFirstUsedLater`.

**Cost.** Following a database makes its partition. A user who is limited to some databases must name them with `--database`.
