# No critical alert fired when the whole cluster was down

**Found by** an independent tester who built a shop on Baton (a model).

**How it showed.** 68 s after all three nodes were killed, a real Prometheus had only the warning `BatonNodeDown`.

**Cause.** Every critical rule needed a series from a live node.

**Fix.** `BatonNoController` also fires when no node of the cluster can be scraped.

**Test.** The last two cases of `e2e/testdata/alerts_test.yaml`.

**Cost.** None.
