# A Kubernetes rollout did not wait for a pod that was already down

**Found by** an independent reviewer (a model), by reading. It was then shown on a real control plane of version 1.34.

**How it showed.** With `baton-0` down, an edit restarted `baton-3` all the same. Two of four nodes are no majority, so roles could not change until one was back. Nothing was lost.

**Cause.** With `podManagementPolicy: Parallel` a rollout waits only for the pods that it has already replaced, and it never consults the disruption budget.

**Fix.** An admission policy, `rollout.yaml`, refuses the StatefulSet's controller the deletion of a ready pod while another is not ready. The controller tries again when that changes.
Scaling down, and anybody else's deletions, pass as before.

**Rejected.** `OrderedReady` could never start a stopped cluster, since no node is ready without a majority. A hook that holds the pod back ends with the grace period, and would hold up scaling to 0 as well. `OnDelete` leaves the whole rollout to the operator.
The feature gate `MaxUnavailableStatefulSet` does the same as the policy, but no manifest can set it.

**Test.** `TestARolloutWaitsForAPodThatIsDown`.

**Cost.** The policy needs Kubernetes 1.30, and an administrator to apply it. An edit that is to mend a broken pod waits until that pod is deleted by hand.
