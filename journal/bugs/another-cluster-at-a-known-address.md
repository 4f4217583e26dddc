# Gateways, consumers and tools went over to another cluster

**Found by** independent testers of the gateway and of long outages (models).

**How it showed.** A retired node's address was given to a node of another cluster, or to a restore drill.

- A gateway took that cluster's map if its version was higher, or while its own nodes restarted. Saved keys read as missing, and acknowledged writes landed in the other cluster.
- A running consumer rolled back to the restored copy while one of its own nodes was down. A name's sink stayed wrong for good.
- `CHANGES.CONSUME` and `baton follow` joined whichever seed answered first.
- A gateway that outlived its cluster followed a new one with fewer partitions, and broke its links 50 times a second over the old queues.

**Cause.** No client knew which cluster it belonged to. Maps were told apart by version alone, and a restore keeps the history id that consumers checked.

**Fix.** `client.Pin` has the rules once, for the gateway, `changes`, `client.Map` and the operator's tools. Every connection asks whose node it has reached before it carries anything.
The question is a command of its own, `CLUSTER IDENTITY`, because a node that is cut off gives no map but may still take writes.

A restore must still be followed, since it is how a cluster comes back. But it looks just like a drill, so it has to replace the original: it holds most of the seeds or of the
last map's addresses, and the original has been silent for 5 s. An idle connection is silent too, so meeting a restore makes a client ping the nodes that it is connected to.
A gateway's consumers follow only the cluster that the gateway names, and rejoin when that changes.

`baton bench` has a client of its own, which ignores the maps of any cluster but its first (`TestAMapOfAnotherClusterIsIgnored`).

A gateway never follows a cluster with another history, so its number of partitions cannot change, and the code for that is gone.

**What remains.** A client that starts while only another cluster answers at its seeds cannot know better. `changes.Config.Cluster` names one outright. A direct stock client sends nothing that names its cluster, so a node cannot tell one that has strayed from one of its own.

**Tests.** In the gateway, `TestAnotherClusterAtASeedIsNotUsedWhileTheOwnIsDown`, `TestSeedsOfTwoClustersAreAnErrorUntilOneGoes` and `TestANewClusterAtTheSameAddressesIsRefused`.
In `changes`, `TestSeedsOfTwoClustersAreRefusedUnlessOneIsNamed` and `TestARestoredCopyIsNotFollowedWhileTheClusterLives`. For the tools, `TestAToolRefusesAnAddressThatPassesToAnotherCluster`. For the rules, `client/pin_test.go`.

An earlier test required the bug. `TestARestoreAtTheSameAddressesIsFollowed` replaces it, with the same checks on a real backup and restore.
Two tests that made a cluster anew in order to lose an id or a subscriber's place restore one instead.

**Cost,** not measured. Each new connection takes one more round trip. A silent seed delays a start by 0.2 to 1 s, and a restore is followed 5 s after it first answers.
A gateway must be restarted if its cluster is made anew.
