# The container image had no `/tmp` and no certificate authorities

**Found by** an independent reviewer (a model), by reading.

**How it showed.** In a root that holds only the program, `baton import` from a server fails with "cannot keep the source's data in TMPDIR". TLS to a source, a Kafka broker or an HTTPS sink has no authority to trust.

**Cause.** The image starts from nothing, and was made with `serve` in mind.

**Fix.** It has both. The Kubernetes manifest, whose root is read-only, mounts an empty volume at `/tmp`.

**Test.** `TestTheImageHasWhatTheToolsNeed` reads the Containerfile. No container runtime has built it.
