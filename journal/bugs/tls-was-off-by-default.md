# TLS was off unless it was configured

**Found by** a reading of the journal (by a model).

**How it showed.** Without certificates, passwords and data crossed the network in the clear, also in the Kubernetes manifests.

**Why it stayed at first.** A node cannot make clients trust a certificate, and refusing to start without one would have stopped released clusters on private networks. That overlooked that peers need no certificate, and format levels later gave the refusal a safe time to begin.

**Fix, tests and cost.** See [encryption](../encryption.md).

**Still open,** with cases in `e2e/known/access`. A stock client sends its password before it reads anything, so no server can stop it (`password_travels_in_the_clear.py`). And refusing to start at level 3 would stop an upgrade from v0.3.0 at its first node (`level_3_serves_in_the_clear.py`).
