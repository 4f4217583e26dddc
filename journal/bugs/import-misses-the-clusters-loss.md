# An import did not watch the cluster that it wrote to

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `baton recover` had given up a partition, a live import exited with 0 and 4,535 of 5,500 keys. Given addresses of two clusters, `--replace` emptied whichever answered first.

**Cause.** It watched only its source, and never asked its addresses which cluster they were in.

**Fix.** A status gives each partition's epoch after its last forced recovery. The import compares those, and the cluster's id, with what it saw at the start before it exits with 0. It refuses addresses that disagree.

**Test.** `TestImportFailsIfARecoveryGaveUpKeys` and `TestImportRefusesAddressesOfTwoClusters`.

**Cost.** One more status. The loss is reported only when the import ends.
