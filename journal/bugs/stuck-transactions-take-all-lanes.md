# Stuck transactions take all of their home's lanes

A transaction keeps its lane while it waits for a lender, and for up to 4 s if that is out, even once its client has been answered. A worker has 512 lanes for each home and user, and queues further transactions behind those.

On seven real nodes, with one lender out and 700 connections trying it through one hot home, 6 of 24 transactions between two healthy partitions got `UNAVAILABLE` after 1.8 s. With 100 connections none of 517 did, and the slowest took 0.08 s.

More lanes only move the limit, and each takes one of the home's 16,384 ids for that user. A share for each lender fails when many are out at once.
Each set of partitions now [has a share](../transactions-at-the-gateway.md), which mends that case. Ten sets or more could still take all.

**Fix.** A transaction that is unanswered for 100 ms has its partitions probed. Those that need one which has been silent for a quarter of the timeout leave their home's [window](crossings-passed-no-window.md), and newcomers among them all share one set's lanes. Until then, the window keeps them to half of the lanes.

**Test.** `TestStuckCrossingsOfManyRoutesLeaveLanesForTheHealthy`.

**Cost.** If over 32 sets are stuck, the healthy ones can wait for about 0.6 s as the outage begins.
