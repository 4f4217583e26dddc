# The simulator and the fault runner missed a refill in a slow epoch

**Found by** [the bug that they missed](refill-undid-acknowledged-writes.md).

**Cause.** It takes four things in one epoch: a write just after the branch record, a sync of over 300 ms, a refill from memory that starts late, and another command between two syncs. The simulator's few clients were all waiting for the first sync, and its refills started at once. The fault runner had no slow disks.

**Fix.** The simulator's family `refills` has a fault that moves a partition to a distant spare while a member's disk is slow, and writes meanwhile on new connections. The fault runner has `stall-disk` and `slow-epoch`, for which it plants slow syncs, late refills and low thresholds in its program.

| The family had | Seeds that caught the planted bug |
|---|--:|
| Stalled and slow disks, and low thresholds | 0 of 120 |
| That, the new fault and eight clients | 1 of 300 |
| That fault with its own writes | 8 of 300 |

The fault runner caught it in its first run with late refills, of `--faults slow-epoch --clients 100 --gateways 0 --duration 30s`. Without them, and with one disk far slower than the rest, two runs had missed it.

**Test.** `go run ./internal/testing/planted refill-undoes-the-tail`. Both faults are among the runner's defaults, and `scripts/test --all` also runs them alone. `TestOnSaleThroughAGatewayHidesAKillAFreezeAndAStalledDisk` stalls a disk under the on-sale.
