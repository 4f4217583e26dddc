# The Kubernetes test failed now and then

**Found by** a full run of CI on 70cda98.

**How it showed.** After a restart of all nodes, every pod was ready and status was not complete.

**Cause.** The test was wrong. A node is ready once it votes and its copies are members, which is what makes it safe to stop the next. Status is complete only while no epoch is opening, and each admission, and each later handover, opens one. Fifty restarts on a quick disk never showed it. With the disk held to 40 writes a second, four of four did: the partitions had all their copies, and were waiting for a branch record's sync or handing over.

**Fix.** The test requires at once what readiness promises: four voters with no problem, and three members in every partition. It then waits for the status to be complete. Making readiness wait for openings would not have been enough, since a handover can begin at any later moment.

**Test.** `TestTheKubernetesManifests`.
