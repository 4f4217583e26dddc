# `baton recover` waited for a restore that had ended

**Found by** an earlier test of restores, and listed as a known issue. Nodes lost their disks during a restore, which failed, and `baton recover` then never returned.

**Cause.** It waited for its partitions to serve. Until a restore has finished, an empty partition serves only once it has been loaded.

**Fix.** It counts such a partition as recovered, and says to run the restore again.

**Test.** `TestARecoveryDuringARestoreEndsAndTheRestoreGoesOn`.

**Cost.** None. A restore still fails if all of a partition's nodes stay away, as it should.
