# A read passed a subscription that was a new connection's first command

**Found by** an independent tester of the gateway (a model).

**How it showed.** On busy cores, 13 of 1,572 results were [neither read nor heard](read-passed-a-subscription.md). With the fix none of 1,784 was.

**Cause.** A poll covered only the sockets that workers had, and not those in the kernel's queue or on their way from it.

**Fix.** A gateway's listener counts those, with no moment at which one is in neither place (`system/arrivals.go`). A poll first waits for the ones that have arrived so far (`pubsub/doors.go`).

**Tests.** `TestAReadFollowsASubscriptionOnAConnectionThatIsNotAcceptedYet` and `TestAConnectionIsAnArrivalUntilTheNextAccept`.

**The same elsewhere.** A lone node's port now has the same door (`TestAReadOnALoneNodeFollowsANewConnectionsSubscription`). A port with TLS was left out at first, since a handshake that stalls would have held up every read. Now a handshake counts only once its hello is answered, and only while the next step is the server's (`system/entrants.go`). The tests are `TestAClientThatHasSentACommandIsGreetedUntilTheNextAccept` and `TestNobodyWaitsForAClientThatStallsInItsHandshake`. While there are such handshakes, a poll makes one more system call, which was not measured.

**Cost.** Each poll makes one system call for each port, and waits if a connection is arriving. A loop that connects, subscribes and reads made 566 and 912 rounds in 5 s on quiet cores, against 1,128 and 1,138.
