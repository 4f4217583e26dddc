# A pipeline of slow commands gave itself and other clients `UNKNOWN`

**Found by** an independent tester of the gateway (a model).

**How it showed.** On a healthy cluster, 820 of 1,000 pipelined `ZUNIONSTORE`s got `UNKNOWN`. And after one client had sent 100 scripts of 0.2 s and hung up, every other client of that gateway got errors on that partition for 10 s.

**Cause.** Up to 1,024 commands were sent at once, into a queue that all of a worker's clients share and the node runs in order. Their timeouts all began together.

**Fix.** The time that a connection's earlier commands took to run does not count against a command, while its partition goes on answering. A wait of half a timeout or more still does: at first it did not, and `TestAWriteThatWaitsForAReadIsStillAnsweredInTime` showed that a client would then give up first. And a [window](../gateway-overload.md) bounds the work that is under way.

That left a connection which has been quick, and then sends many slow commands at once. Nothing shows a command's cost before it has run, and numbers fix the order.
So a node hands a slow request back, with all behind it, once the next has waited for 200 ms. If every one of those writes was sent just once and has been refused, none can ever run. The gateway then takes their numbers back, and puts the slow client's later requests behind the others'. At first it sent each client's first request, then each second, and so on. An independent tester (a model) showed that new scripts then passed an older pipeline for ever, and next that the quick commands behind a single script timed out. So only the client whose request was handed back yields, and the others keep their order. In any doubt they keep their numbers, and only quick reads pass.

**Tests.** `TestAPipelineThatIsBeingAnsweredDoesNotTimeOut`, `TestASlowPipelineLeavesRoomForOtherClients`, `TestOtherClientsPassABurstOfSlowScripts`, `TestNoRequestPassesItsOwnClientsOrALetter` and `TestWritesGetNewNumbersOnlyIfNoSendingOfThemCanRun`.
No job is slow for long in the simulator, so a trial build made a third of all jobs slow and handed half of those back at once. It passed 450 seeds. With the check for doubt taken out, one of 60 failed.

**Cost.** One more round trip for each 200 ms of a slow pipeline: 300 scripts took 9.5 s, and 9.0 s before, in single runs.

**A burst that a fault has had sent twice** no longer holds others up, since its numbers are skipped (`gateway/skip.go`). On three real nodes, the active was killed, or the partition moved, during 150 slow scripts. In one run each, all of four other clients' 392 and 188 writes succeeded, within 0.6 s.

**Still open: a message between a burst and other clients' writes** (`e2e/known/a_message_keeps_writes_behind_a_burst.py`). No write passes a letter, and no letter passes anything. With one client publishing, 42 of 70 writes were refused with no fault, and 53 of 99 after a kill.
A trial build ordered the letter of a `PUBLISH` as any other request of its client's (`sender` and `sendAhead` in `recall.go`). In one run each, none of 256 and 284 was refused. It changes what keeps messages in order, and there was no time to run it in the simulator, so it is left out. It does nothing for a transaction's messages.

**It came back for commands that stand in no queue:** `PUBLISH`, those across slots such as `MSET`, and sweeps. Both this rule and that for a connection's own long script went by the queue. So a `PUBLISH` behind 2 s of scripts was sent and answered `UNKNOWN` in the same instant. A tester (a model) showed it on real processes. Both rules now cover all of a connection's commands (`TestSlowCommandsUseUpNoTimeOfThosePipelinedBehindThem`).

**Still open: scripts that together need more processor time than the timeout** (`e2e/known/scripts_outlast_the_timeout.py`). The timeout stops for a script that is running, but not for one that waits for a thread. So a trial build gave every script a thread at once.
In one run each on four busy cores, all 64 then succeeded, against 2. But they took 32 s, by when a stock client has sent its script again, and a `PING` to the node took 1.1 s, against 0.08. That is past the longest failure timeout, so the clean refusal stays.
