# Nodes that waited for a core were taken for dead

**Found by** a fleet of a thousand loaded nodes, and a script that held nodes to a CPU quota.

**How it showed.** Live nodes were failed over, and the controller kept changing. No promise about data was broken.

**Cause.** A silent peer had only its measured timeout, and one pause of the collector on crowded cores can last a second.

**Fix.** [The pulse](../pulse.md), and longer timeouts for a node that has found a quota.

**Test.** `node/late_test.go`, `TestAPulseAnswersWhileTheWorldIsStopped`, and the simulator's fault of starvation.

**Cost.** A node that runs but does no work is failed over after 1.2 s. One that keeps using up its quota slows the cluster down.
