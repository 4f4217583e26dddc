# A gateway's consumer went deaf after an authority was rotated

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** After the manual's steps and a restart of the nodes, every `CHANGES.CONSUME` gave an empty batch, and the log gave no cause.

**Cause.** A member kept the TLS settings from when it joined.

**Fix.** A call whose member has other settings than the gateway's rejoins. The warning about partitions out of reach has the last error.

`baton follow` reads its authorities once. Restart it once the new one is in its file.

**Test.** `TestAReaderRejoinsWithTheAuthoritiesOfAReload`.

**Cost.** With TLS to the nodes, each reload makes the gateway's consumers rejoin, and repeat what was not committed.
