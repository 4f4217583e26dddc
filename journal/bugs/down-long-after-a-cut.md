# A node stayed down long after a cut had healed

**Found by** an independent tester of the core (a model).

**How it showed.** A node in the controller's zone was cut off for 30 s, and stayed down for 24 s more.

**Cause.** Only nodes that share a partition exchange heartbeats, and only silent heartbeats replaced a connection. Between other nodes, Raft and reports went on using a connection on which TCP had backed off, up to two minutes between tries.

**Fix.** Both ends of each control connection set `TCP_USER_TIMEOUT` to the 1.5 s after which a watched peer is redialled. The control loop always reads, so the option cannot mistake a reader that holds back for a silent one, as it would on a replication link.

**Test.** `TestNoConnectionToACutOffNodeIsKeptWaitingToResend`, with real packet loss.

**Cost.** A connection that loses packets for 1.5 s is dialled again. Behind a proxy that takes the bytes and passes none on, only heartbeats still notice.
