# A snapshot of over a minute failed a backup

**Found by** an independent tester of the limits of size (a model).

**How it showed.** With a slow disk a snapshot of 700 MiB took 72 s, and the backup then exited with `no such transfer has been started`.

**Cause.** The node dated a transfer from the start of its last request, and so took its own work for the client's silence.

**Fix.** It is dated from the reply.

**Test.** `TestATransferOutlastsASlowSnapshot`.

**Cost.** None.
