# A Kubernetes rollout does not wait for a pod that is already down

**Found by** an independent reviewer (a model), by reading. `e2e/known/rollout_ignores_a_down_pod.py` shows it on a real control plane of version 1.34.

**How it shows.** With `baton-0` down, an edit restarts `baton-3` all the same. Two of four nodes are no majority, so roles cannot change until one is back. Nothing is lost.

**Cause.** With `podManagementPolicy: Parallel` a rollout waits only for the pods that it has already replaced, and it never consults the disruption budget.

**No manifest mends it.** `OrderedReady` could never start a stopped cluster, since no node is ready without a majority. A hook that holds the pod back ends with the grace period, and would hold up scaling to 0 as well. `OnDelete` leaves the whole rollout to the operator. The manual says to begin one only when all pods are ready.

With the feature gate `MaxUnavailableStatefulSet` on, the same case waited. That is the cluster's setting, and no manifest's.
