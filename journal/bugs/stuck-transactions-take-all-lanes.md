# Stuck transactions take all of their home's lanes

Open. A transaction keeps its lane while it waits for a lender, and for up to 4 s if that is out, even once its client has been answered. A worker has 512 lanes for each home and user, and queues further transactions behind those.

On seven real nodes, with one lender out and 700 connections trying it through one hot home, 6 of 24 transactions between two healthy partitions got `UNAVAILABLE` after 1.8 s. With 100 connections none of 517 did, and the slowest took 0.08 s.

More lanes only move the limit, and each takes one of the home's 16,384 ids for that user. A share for each lender fails when many are out at once.
Each set of partitions now [has a share](../transactions-at-the-gateway.md), which mends that case. Ten sets or more can still take all, as `e2e/known/stuck_transactions_take_all_lanes.py` shows with sixteen.
The likely fix is to leave a transaction unstarted while one of its partitions has long been silent, and to probe that. It would also turn most of these `UNKNOWN` into `UNAVAILABLE`. It must not slow a transaction down at the end of a failover.
