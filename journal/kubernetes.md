# The manifests are tested by standing in for the kubelet

The usual StatefulSet starts a pod once the one before is ready, and its Service names only ready pods. No node is ready without a majority, so with either default a stopped cluster never starts again.
A check of the schema would pass such a file.

We had no container runtime to test with. But the API server and the controller manager are plain programs, and they hold the logic that matters: which pods exist when, and whether one may be evicted.
So the test runs those two, and does the kubelet's part itself, with each pod's own arguments and probes. It takes 35 to 45 s.

It fails, as it should, with `OrderedReady`, without `publishNotReadyAddresses`, and with `/readyz` as the liveness probe.

## What it changed

A rolling update and a disruption budget both go by readiness. `/readyz` passed as soon as a node voted, while its copies could still be catching up, and stopping the next node then leaves a partition with one.
It now waits for them. Asking the whole cluster's status in the probe would do that too, but one failed node would make every pod unready.
On real processes the copies always caught up before the vote, so a check there passed without the rule. The test for it is in the simulator, on a slow link.

Nodes advertise their pods' addresses, and not their names. A name would survive a restart, but would point at the old address for as long as DNS caches it, and nodes [find each other at new addresses](addresses.md) anyway.

Creating the cluster is a command and not a Job, since a Job that ran again on an empty volume could create a second cluster.

Reading the container file for this showed that it did not copy the `client` package, so the image could not have been built. Nothing here builds it yet.
