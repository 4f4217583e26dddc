# A full gateway turned its own clients away, and its supervisor ran out of descriptors

**Found by** an independent tester (a model), with a limit of 1,024 open files.

**How it showed.** At a handover, newcomers took the successor's seats, and as many old connections were refused and closed. After a crash, one that waited for its pop's outcome lost its element so. And a supervisor that held the connections of both gateways ran out of descriptors, which ended all service.

**Cause.** A connection that moved was seated like a new one, and nothing counted those that were yet to come. A supervisor took a descriptor that did not arrive for the end of its gateway.

**Fix.** A connection that has logged in and moves always has a seat. Those that are yet to come count against the limit, so two gateways together stay near it. A supervisor keeps 64 descriptors free. Past that it holds only a connection's name, which is enough for a handover.

**Tests.** `TestAFullGatewaysHandoverKeepsItsSeatsForItsOwnClients` and `TestASupervisorThatIsOutOfDescriptorsStillHandsOver`, which both failed before.

**What is left.** A crash closes a connection for which its supervisor had no descriptor. That takes a limit on open files near `--max-connections`, and an earlier gateway that still serves connections with TLS, or is of v0.5.0.
