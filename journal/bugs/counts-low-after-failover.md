# `PUBLISH` and `PUBSUB NUMSUB` counted too few just after a failover

**Found by** a reading of the journal (by a model).

**How it showed.** With one steady subscriber, `PUBLISH` gave 0 for a message or two at a failover, although they were heard. `NUMSUB` gave 0 as often.

**Cause.** A new active counts the listeners that have come to it, and a publisher's gateway can be quicker than a subscriber's. A gateway also asked for all of a node's channels by the queue of the first, though they may move apart.

**Fix.** A new active holds those commands for 50 ms, also in the moment between its copy's taking the role and the sessions' learning of it. Each channel is asked for by its own home's queue.

**Test.** `TestSubscribersAreCountedThroughAFailover`.

**Cost.** A role change delays a link's messages, and its later requests to that partition, by up to 50 ms. **That left** a listener that takes longer uncounted meanwhile, since a new active cannot know whom to expect. `PUBSUB` on a node and `PUBLISH` in a transaction are not held.

**What was tried.** In a trial build, a gateway told every node of every channel, so that a new active knew the counts already. A subscriber whose gateway was frozen was then counted.
But on five nodes, 100,000 subscriptions took 2.4 times the memory and processor time, and each node's limit on topics became the whole cluster's. Cluster clients that add up `PUBSUB NUMSUB` also got five for one.
That sum could be mended, but the cost grows with the nodes, and a restart of all of them would still lose the counts. It was not kept.

**Second fix.** From format level 4 a listener tells a partition's topics to the nodes that have a copy of it, and so the cost does not grow with the cluster. The active names them when it is asked for a place, which spares the gateways' map the replicas. `PUBSUB` on a node leaves out the channels whose active is elsewhere.
`TestAFrozenGatewaysSubscribersAreCountedThroughAFailover` guards it. On five nodes and a gateway, 100,000 subscriptions took 2.1 to 2.6 s of processor time, against 1.3 to 1.5 s. Each topic counts towards three nodes' limits.
A node that has just started, or just been given its copy, still knows only the listeners that have reached it, so the 50 ms stay.

**Third fix.** After a restart of all nodes, a gateway with a round trip of 80 ms was not counted, since it told its topics only once the node had a map. It now tells them with its login, during the 0.8 s that a restarted node waits. `TestSubscribersAreCountedThroughARestartOfAllNodes` guards it.
At format level 4 a node votes at once, and `PUBLISH` waits instead. For a time level 3 had both waits, so a restart of 0.5 s timed out the writes behind a message. The simulator found that, and `TestAShortRestartOfAllFailsNoWriteBehindAMessage` guards it.

**Fourth fix.** A small partition was filled and handed over in less than a far gateway's five round trips. Now a gateway tells the active which nodes have taken its topics, and the active neither admits a copy nor hands over before that. So the move waits, and no request does.
It waits for 2 s at most, and only once for a gateway that stays silent. An active that is stopping, or has too few copies to serve, does not wait, since requests would. `TestANewCopyCountsAFarGatewaysSubscribers` guards it.
The first form failed that test when a partition moved straight back: the active still held word of a node from which the gateway had since withdrawn its topics.

**What is left** is a gateway that has not reached the active at all since that started or got its copy, in all the time that it was given. No server can be exact there.
Take two runs that are alike until a subscriber's gateway falls silent. In one its machine has died, and in the other it is only frozen, and comes back after a `PUBLISH` has been answered. The subscriber hears that message in the second run, as promised, and never in the first. So the right counts are 1 and 0.
The nodes have seen the same in both, and so give the same count, unless they wait for the gateway, which in the first run is for ever. They could only choose the other error, or close the subscriber to make the 0 true.
Baton errs high while the gateway's link to the active lasts, and low once there is none. These ways to err high for longer were weighed, and not built:

| Option | Why not |
|---|---|
| Log each subscription | `SUBSCRIBE` would need a sync and room on the disk. A dead gateway's subscribers would be counted until a timeout, and a frozen one's dropped at the same timeout, so the count is still wrong for one of them. |
| Log who listens, and wait for them | A gateway that died with the node would hold up every `PUBLISH`, and the partition's writes behind it. |
| Hold `PUBLISH` until a copy is half a second old | Every planned move of a small partition would delay its writes by that much. |

A second reader checked that proof, and it holds. It shows that some count must be wrong, not that it must be low.

**A count that is too high** turned up in that check. If a link dies with no word to the node, its gateway dials another, and the node counted the subscribers of both. On real processes one subscriber was still counted twice after 87 s, when the run ended.
From level 4 a listener names its links, and a node drops the topics of a name's last link before it takes any from the next. `TestSubscribersAreCountedOnceAfterTheirLinksAreLostInSilence` guards it, and gave 4 for 2 before. The run on real processes now counts one.
A serial number in the name was weighed, so that an old link's late greeting could not end a new link. It was left out: the gateway dials again and loses nothing, while one wrong number would shut it out for good.
