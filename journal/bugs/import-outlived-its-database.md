# An import exited with 0 after a recovery had given its database up

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Database 1 lost its three disks, and the other nodes their maps. After `baton recover`, `import --as-database 1` said that it had loaded 1,000 keys, and the cluster had none.

**Cause.** The check for recoveries went over the partitions in the status, and a database that is given up is in none. The way back shares that check.

**Fix.** Only a new map forgets a database, and that recovers every partition. So if all of database 0 has been recovered, a database that is not in use counts as recovered too.

**Test.** `TestLineageCoversADatabaseThatARecoveryMayHaveGivenUp`.

**Cost.** Such a recovery also ends an import or way back whose database had never been used.
