# A backup left out a whole database, and exited with 0

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A backup was given the address of a node that was cut off from its peers for a few seconds, during which database 3 was first used. The backup verified and restored, without that database.

**Cause.** The list of databases came from the first status, which a cut-off node gives from its old map. `restore --at`, the import (its check for emptiness, `--replace` and `--verify`) and the way back into a Redis cluster took their lists in the same way.

**Fix.** All of them call `StatusOfAllDatabases`. It believes a list if a controller reached most voters, or if fewer nodes were silent than it takes to save a write, so a cluster that has lost its controller can still be backed up. Otherwise it asks the other nodes of the map, and fails after 30 s. `restore --at` asks again once it has the latest moment. Asking only the nodes that the first status calls up did not work: a node that is cut off calls all the others down.

**Test.** `TestToolsFindADatabaseThatTheirNodeHasNotHeardOf`.

**Cost.** A cluster with no controller and two silent nodes cannot be backed up, even if every partition that is known serves. Nothing was measured.
