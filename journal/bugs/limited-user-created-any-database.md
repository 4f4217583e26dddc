# A limited user could create any database

**Found by** an independent tester of users and limits (a model), from the code.

**How it showed.** A user with `databases=0` sent four kinds of `ONCE` request for the partitions of other databases, and status then listed four new ones.

**Cause.** Any request for an unused database asks for its copies, and a tagged request's limits were checked only once there was a copy to run it on.

**Fix.** Only a user who may use a database can ask for it.

Such a user can still open request ids in a database that exists, since a gateway needs one to be told `NOPERM` for a write. Ids are bounded for each user, and show or change no key.

**Test.** `TestALimitedUserCreatesNoOtherDatabase`.

**Cost.** None.
