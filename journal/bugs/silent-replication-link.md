# One silent connection, or a path that lost large packets, kept partitions down

**Found by** two independent testers of the core (models).

**How it showed.** The packets of one replication connection were dropped, as by a firewall that forgets a flow. Ten of 64 partitions answered `CLUSTERDOWN` for 950 s, with every node up. With a wrong MTU between two nodes it lasted for good, since each new connection broke too.

**Cause.** Only silent heartbeats replaced a link or raised suspicion, and they have a connection of their own, with small packets.

**Fix.** A link checks itself (`replication/silence.go`). A sender with no answer for 250 ms asks for one, and dials again 1.25 s later. A receiver that is taking bytes or holding them back answers every 250 ms, so a slow link is kept. Each connection starts with 10 KiB of padding. If one is never answered at all, the node accuses its peer, and the controller treats the link as cut. An active also reports a member for whose sake its lease has been lost for 2 s.

`TCP_USER_TIMEOUT` was the first idea. It cannot see past a proxy, and it also breaks a connection whose reader only holds back, as a replica with a full journal does. Accusing the peer for a fixed time after each silence would have brought the outage back each time that ran out.

**Tests.** `TestAReplicationLinkThatGoesSilentIsReplaced`, `TestAPathThatLosesLargePacketsCountsAsCut`, `TestALinkIsReplacedForSilenceButNotForASlowDisk`, `TestAReceiverThatHoldsALinkBackStillAnswers`, `TestALeaseThatStaysLostIsReportedThoughNoWriteWaits`. In the tester's case of one connection, all partitions served after 2.1 s.

**Cost.** The peer protocol changes. There are 10 KiB more on each new connection, at most one more small exchange as a link falls idle, and one more reading of the clock in each of a receiver's turns. Their effect on speed was not measured.
