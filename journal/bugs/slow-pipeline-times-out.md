# A pipeline of slow commands gave itself and other clients `UNKNOWN`

**Found by** an independent tester of the gateway (a model).

**How it showed.** On a healthy cluster, 820 of 1,000 pipelined `ZUNIONSTORE`s got `UNKNOWN`. And after one client had sent 100 scripts of 0.2 s and hung up, every other client of that gateway got errors on that partition for 10 s.

**Cause.** Up to 1,024 commands were sent at once, into a queue that all of a worker's clients share and the node runs in order. Their timeouts all began together.

**Fix.** The time that a connection's earlier commands took to run does not count against a command, while its partition goes on answering. A wait of half a timeout or more still does: at first it did not, and `TestAWriteThatWaitsForAReadIsStillAnsweredInTime` showed that a client would then give up first. And a client has only a quarter of a timeout's work under way, by the pace of its answers. Its first script is taken to be slow.

**Test.** `TestAPipelineThatIsBeingAnsweredDoesNotTimeOut` and `TestASlowPipelineLeavesRoomForOtherClients`.

**Cost.** One more round trip in a connection's first pipeline of scripts. **What remains:** a connection that has been quick, and then sends many slow commands at once, still holds up the others for that one burst. Nothing shows a command's cost before it has run, and numbers fix the order. `e2e/known/burst_of_slow_commands.py` shows it.

Two cures were worked out on paper, and neither was built. A second queue for the neighbours comes too late for those that are already behind the burst. A node could hand back the requests that it has not begun, and the gateway number them anew in a fairer order, under a new id. That is safe only for a write that was sent just once, and it would end the rule that a write never gets a second number, on which P8 rests.
