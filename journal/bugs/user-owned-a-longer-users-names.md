# The user `carts` owned the names of the user `carts:eu`

**Found by** an independent tester of users and limits (a model), from the code.

**How it showed.** `carts` was allowed to forget the consumers `carts:eu` and `carts:eu:audit`.

**Cause.** A limited user had every name that starts with its own and a colon, and a user's name may have a colon.

**Fix.** A name belongs to the user with the longest name that fits it.

**Test.** `TestAUsersNamesAreNotThoseOfAUserWithAShorterName`.

**Cost.** A consumer of `carts` that has such a name gets `NOPERM`, and needs another.
