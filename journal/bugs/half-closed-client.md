# A gateway dropped the commands of a client that had shut its sending side

**Found by** a reading of the journal (by a model).

**How it showed.** Of 2,000 `SET`s that were sent as `nc -N` sends them, a gateway saved at most 32. A node saved all.

**Cause.** It took every end of input for a client that had given up, whose commands must not start, since it may have sent them again.

**Fix.** The two look alike on the wire, but not in time. If the end comes within 50 ms of the client's last data or its last reply, the commands run and are answered. The kernel says when the data arrived, so a gateway that was frozen meanwhile is not misled. A blocking pop takes nothing in either case.

**Test.** `TestCommandsRunIfTheirClientShutsItsSocketStraightAfterThem`. `TestNothingStartsForAClientThatHasGone` holds the other side, unchanged.

**Cost.** If a cut between client and gateway holds back both a command and the hang-up, they arrive together and the command runs, as on a node or Redis. macOS does not tell when data arrived, so the same goes there for a frozen gateway.
