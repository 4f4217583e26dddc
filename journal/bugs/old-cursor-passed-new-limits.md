# A user who had been limited still got others' values through its old cursor

**Found by** an independent tester of users and limits (a model).

**How it showed.** A user consumed 10 of 5,000 changes through a gateway, and was then confined to another prefix. It logged in again, sent its cursor, and got the other 4,990.

**Cause.** A reload closes the user's connections, but the member behind a cursor belongs to no connection, and had read ahead. It was matched by user and name alone.

**Fix.** A member keeps the grant under which it joined. A caller whose grant does not cover that has it dismissed, and joins again.

**Test.** `TestAUserWhoHasBeenLimitedGetsNothingThatWasReadAhead`.

**Cost.** Such a user gets again what it had not acknowledged.
