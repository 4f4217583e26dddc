# A Kubernetes rollout does not wait for a pod that is already down

**Found by** an independent reviewer (a model), by reading. It was not run; kubernetes/kubernetes issue 96218 reports the same.

**How it would show.** With `baton-0` down, an edit restarts `baton-3` all the same. Two of four nodes are no majority, so roles cannot change until one is back. Nothing is lost.

**Cause.** With `podManagementPolicy: Parallel` a rollout waits only for the pods that it has already replaced, and it never consults the disruption budget.

**No manifest mends it.** `OrderedReady` could never start a stopped cluster, since no node is ready without a majority. A hook that holds the pod back ends with the grace period, and would hold up scaling to 0 as well. `OnDelete` leaves the whole rollout to the operator. The manual says to begin one only when all pods are ready.
