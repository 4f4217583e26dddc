# TLS is off unless it is configured

**Found by** a reading of the journal (by a model). It stays, as a limit.

**How it shows.** Without certificates, passwords and data cross the network in the clear, also off loopback and in the Kubernetes manifests.

**Why there is no fix.** TLS protects only if clients trust the certificate, and a node cannot make them. With one of its own making, every stock client on default options would fail to connect, or would have to skip the check. Refusing to start without TLS would stop released clusters that run on a private network or in a mesh. So it is the operator's choice, as in Redis and etcd, and [the manual](../../docs/security.md) has the steps.

**Test.** None can pass. `e2e/known/passwords_cross_in_the_clear.py` shows it.
