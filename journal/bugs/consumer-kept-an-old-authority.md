# A gateway's consumer went deaf after an authority was rotated

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** After the manual's steps and a restart of the nodes, every `CHANGES.CONSUME` gave an empty batch, and the log gave no cause.

**Cause.** A member kept the TLS settings from when it joined.

**Fix.** A call whose member has other settings than the gateway's rejoins. The warning about partitions out of reach has the last error.

`baton follow` and `baton import` had the same mistake. They read `--tls-ca` and `--redis-tls-ca` again for new connections, at most once a second.
Verifying in a callback of one `tls.Config` would have needed no new field, but Go does not tell the callback the host if that is an IP address.

**Test.** `TestAReaderRejoinsWithTheAuthoritiesOfAReload`, `TestFollowTrustsAnAuthorityThatIsAddedToItsFile`.

**Cost.** With TLS to the nodes, each reload makes the gateway's consumers rejoin, and repeat what was not committed.
