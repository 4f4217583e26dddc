# `SMIGRATED` named addresses that no client knew

**Found by** an independent review of the code (a model).

**How it showed.** With `--advertise=[10.0.0.4]:7000`, as the Kubernetes manifest gives it, the push kept the brackets. node-redis ignored it, and its writes failed for seconds after a failover.

**Cause.** The push used the address as it was typed, where `MOVED` and `CLUSTER SLOTS` write it as Redis does.

**Fix.** It uses `command.Endpoint` too.

**Test.** `TestAFailoverIsPushedWithAddressesAsClientsKnowThem`.

**Cost.** None.
