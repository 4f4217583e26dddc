# Status told a limited user that the nodes were empty

**Found by** running `baton status` as a user with a prefix, on a cluster with 783 keys.

**How it showed.** Each node and database had `0` keys and `0 B (0%)`.

**Cause.** A node withholds others' totals by setting them to 0, and nothing told that from a count.

**Fix.** The status, and each such database, is marked `withheld`. The tables show a dash.

**Test.** `TestStatusShowsNoZerosForFiguresThatAreWithheld`.

**Cost.** None.
