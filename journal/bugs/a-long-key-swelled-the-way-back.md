# Fields' deadlines under a long key swelled the way back

**Found by** an independent tester of the limits of size (a model).

**How it showed.** One `HPEXPIRE` of 6,000 fields, on a hash whose key has 64 KiB, took the way back to about 3 GiB and Valkey to 880 MiB.

**Cause.** Each field had a check and a command of its own, and each repeated the key.

**Fix.** A script's step names no key that the step before has. Fields with one deadline share a command, in an import too.

**Test.** `TestAScriptGrowsWithItsChangeAndNotWithItsKey`.

**Cost.** None.
