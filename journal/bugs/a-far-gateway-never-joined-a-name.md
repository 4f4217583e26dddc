# `CHANGES.CONSUME … FROM NOW` never succeeded 200 ms from the nodes

**Found by** an independent tester of the gateway (a model).

**How it showed.** With TLS, every call got `UNAVAILABLE the cluster did not answer in time` from a healthy cluster.

**Cause.** A join takes about 21 round trips, and had 4 s at any distance.

**Fix.** It also has as long as 24 dials take, by the median of the gateway's last dial of each node.

**Tests.** `TestAJoinFromAfarHasTimeForItsRoundTrips` and `TestAConsumerIsToldHowFarTheNodesAre`.

**Cost.** In an outage, a far gateway's refusal comes that much later. A client's own timeout must still outlast the join.
