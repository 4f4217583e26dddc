# A lender took a password that it had revoked, and refused a script that only read

**Found by** an independent tester of the tools, and by a reader of [the earlier fix](lender-checked-no-user.md) (models).

**How it showed.** One node had replaced a user's password, and refused its `GET`. An `MGET` whose home was elsewhere still read that key.
And where one node gave a user only `read`, an `EVAL` that only read a key there got `NOPERM`.

**Cause.** A petition had the user's name but not its password. It asked for the right to write whenever a script might use that.

**Fix.** It has the password's digest too. If a lender refuses a script, the home asks again only to read, and undoes the transaction with `NOPERM` if that changes any of the lender's keys.

**Test.** `TestALenderAppliesItsOwnUsers`.

**Cost,** not measured: with passwords, one SHA-256 and 33 bytes for each petition. A script that a lender refuses takes a second attempt.
