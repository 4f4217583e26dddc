# A lost verdict silenced a live node

**Found by** an independent tester of large clusters (a model), by reading 4f054195.

**How it showed.** Only in a unit test. The command that declared a node down was lost. The controller then ignored that node's relayed reports, and failed it over for their lack.

**Cause.** The controller noted its verdict when it drafted the command, and cleared it only when a node came back.

**Fix.** The note is cleared whenever the map has the node up.

**Test.** `TestARelayedReportCountsAfterAVerdictWasLost` failed before.
