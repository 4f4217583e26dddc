# A restore loaded nodes far past their memory limit

**Found by** a reading of the journal (by a model).

**How it showed.** 400 MB went into a node with `--memory-limit 64MiB`, with exit 0.

**Cause.** Loading a snapshot is not a write, so no limit applied, and the tool looked at no sizes.

**Fix.** A manifest notes about how much memory each partition took, in an optional field; for an older backup the file's size stands in, which is a lower bound. A node tells its limit before it is in a cluster. The restore refuses, before it touches a node, if a listed node's [share of the copies](restore-ignored-sizes-and-limits.md) would pass its limit by over an eighth. Refusing in the node was not built: it would leave half a cluster, and the replicas are filled by another path. Nodes that join by `--join` and are not in `--addr` are not asked.

**Test.** `TestARestoreRefusesNodesThatAreTooSmall`.

**Cost.** One more request to each node.
