# Without a controller, a gateway's `INFO` counted no keys

**Found by** an independent tester of applications and stock clients (a model), as [figures that stood still](gateway-info-stands-still.md). This is what their fix left.

**How it showed.** Two of four nodes were dead, and the only partition was on the other two. `GET` gave its key, but `INFO keyspace` looked like an empty server's.

**Cause.** Only the controller added up the nodes' counts.

**Fix.** Once the totals have stood still for 10 s, a gateway asks every active for its count with each report, and takes a sum that has each partition once (`gateway/count.go`).

A node's usual count would not do. An idle active that is cut off never learns that it was deposed, so its figures would stand still for ever. A node therefore asks for its leases as it counts, and leaves out a partition that has lost them.

An independent tester of the fix (a model) found that the count could go back to that from before the outage, for 12 s. A new gateway, or one that changed nodes, took any totals that it had not seen for fresh ones. A node now says when it knows of no controller, and its totals are then ignored.

**What remained.** A new controller's first round handed out the old totals once more, so the count went back for 1 to 2 s. Another tester (a model) saw that on 8 of 16 gateways, and on 1 of 16 before the last change.

Nor was there a count while a partition was down too. Both ended when the gateway began to [keep each partition's count](../cluster-totals.md#counting-keys-by-partition), which replaced this fix and its test.

**Tests.** `TestInfoCountsKeysWithoutAControllerAndDoesNotGoBackAtItsReturn` and `TestInfoCountsPartitionsThatAreDown`.

**Cost.** While there is no controller, each gateway sends each active one small request a second. `BATON GATEWAY`'s report and answer have new optional fields, which older programs ignore.
