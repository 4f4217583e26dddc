# Idle plain connections held up a port that also takes TLS

**Found by** an independent tester of the gateway (a model).

**How it showed.** On a port with a certificate and `--allow-plaintext`, 2,000 plain connections were opened and not yet used. A new client then waited 15 s for its first reply. Nodes had the same code.

**Cause.** A connection took a handshake's place before its first byte, and a silent one kept that for 5 s. The places also bound the descriptors that strangers hold, which a node must not run out of.

**Fix.** A connection takes a place once it begins TLS. Silent ones count against the places only when the process is into the descriptors that it keeps for itself.

Taking the oldest silent one for plain would have been simpler, but breaks a TLS client that is slow with its hello.

**Tests.** `TestSilentClientsHoldUpNobodyOnAPortThatTakesBothKinds`, and `TestSilentClientsTakeNoneOfTheDescriptorsThatAreKept` for the bound.

**Cost.** A read that looks for earlier subscriptions polls every silent connection of the last 5 s, and there may now be more of those.
