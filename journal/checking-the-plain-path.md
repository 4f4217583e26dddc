# Checking the plain path

## The problem

A prototype gave plain commands a short way through a node's link. In 20 seeds of the simulator only 830 commands took it. With a read's wait for an unsaved write removed from it, 200 seeds passed, and so did 200 with its roll call removed.
No planted bug touched `front/tagged`, and the gateway, `session`, `exec` and `tagged` had no assertion.

## The family `pipelines`

It is a new family, so that other seeds stay as they were: the traces of six were compared. Six clients send pipelines of up to 64 through two gateways, and eight only read through a third. A seed has about 6,000 such calls, and takes 2 s of a core.

**Density was not enough.** That was the first guess, and it caught only the bugs that need no luck. Each figure is the seeds that failed.

| Design | Write before its gate | Out of order | Read of an unsaved write | No roll call |
|---|--:|--:|--:|--:|
| Dense pipelines through two gateways, which take turns to only read. A node is cut off with one; all nodes lose power amid stalled syncs. | 7 of 8 | 4 of 4 | 2 of 40 | 0 of 40 |
| A third gateway only reads, with a client for each lane. The gateways lose power too. | | | 2 of 24 | 1 of 32 |
| The writers lose the node before it is cut off. Most pauses stop its clock. Every disk stays stalled until the power goes. | | | 7 of 16 | 2 of 24 |

Other rules hide a missing one:

- A gateway sends a lost write again, so the value that was read too soon comes true after all.
- A read waits behind its own gateway's write to the partition, and behind any read of a slot with an unsaved write. An active that is cut off under load always has such a write.
- A client that waits for one partition sends no more reads to another.
- An active that is cut off gives up about when its successor starts, unless its clock has stood still.

On the prototype, 33,001 of 122,081 calls took the short way in 20 seeds. Its read of an unsaved write failed 2 of 47 seeds, and its missing roll call 1 of 100. Why the other calls missed that way was not traced.
So give a change to gates hundreds of seeds, and plant each of `bugs_links.go` in both ways.

**Answers out of order harm no client,** since the gateway's queue takes only the answer to its head, and else sends everything again. So no record can show them, and test builds of the gateway assert the order instead.

## Recounts

Test builds count a gateway's queues, windows and replies afresh between rounds, and likewise a link's requests and a session's held replies (`audit.go` in each package). They found no drift in the code as it stood.
A recount walks whole lists, so it is spaced out to 32 items for each round on average. It takes no lock and reads no clock, since either would move the simulator's seeds.

## A test that needed a slow build

`TestRefusalsKeepTheirPlacesAmongAPipelinesReplies` was thought to need the race detector's slowness. It needed the simulator's preemption, which only builds that check locks have.
It now lets the gateway run for 5 µs in every 500, and refuses after 4 ms in place of 50 µs. Pauses of 20 µs passed too, but filled the windows first, and never reached the refusals that wait behind other replies. With the old 50 µs it passed in only one kind of build.

`TestOneUsersPatternsKeepNoOthersMessageWaitingAtANode` had the same need, and now rations its node in the same way. It keeps its limit of 2 ms, and gets 0.2 ms without the fix that it guards.
