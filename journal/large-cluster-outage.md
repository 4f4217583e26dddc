# A large cluster that kept itself from recovering

## The problem

[A thousand overloaded nodes stopped serving](fleet.md#a-thousand-nodes-stop-serving) after a change of controller, and never came back. Lazy forwarders, patient handshakes and fewer requests for permits had not cured it.

**It needs neither a thousand nodes nor any load.** It needs a hundred voters, and machines with little to spare.

- 160 real nodes on four cores, with encrypted links, lost all their permits about 20 s after they started, and had none three minutes later.
- In the simulator, a port can now charge for a handshake. With 240 nodes, 130 µs a packet and 1.5 ms a handshake, the median port is 21% busy at rest. With no controller it was 100% busy.

Counting what those 240 sent showed why. Everything that a node does about a missing controller had a rate that suits five nodes, and all do it at the same moment.

| For each second, in all | At rest | After a controller froze, at worst | With the zones cut apart, or just healed |
|---|--:|--:|--:|
| Dials for elections, polls and new upstreams | 0 | 3,700 | 8,100 |
| Dials to search for nodes that have moved | 0 | 890 | 1,700 |
| Requests for permits, and grants | 550 | 32,000 | 96,000 |

Voters keep connections only to the controller. So a candidate or a poller dials a hundred, and is dialled back by a hundred. Candidates stood 30 ms apart, and once permits were half used every voter polled ten times a second.
The queues then passed the handshake's timeout of 1 s, and the 1.5 s after which a silent peer's connections are closed. So connections were lost as fast as they were made.
1b2439f8 had the same elections and searches. But its handshakes were cheap, it had no polls, and it served without a controller.

## What changed

Nothing changes at 16 voters or fewer. Nor does any rule about what a grant is good for, so the fence is as it was: only who asks whom, and when.

| Part | Above 16 voters |
|---|---|
| Polls | Voters take turns of 3 s, half a second apart, from when a permit has 7 s left. Those who are polled ask the poller for a confirmation in the same packet. One that succeeds goes on until there is a controller. Urgent requests are rarer in proportion. |
| Elections | The gaps between candidates grow, up to 190 ms among 101. The order is scattered, since a zone with consecutive ids would now cost 6 s. A candidate may get up to 4.7 s. |
| Both | While heartbeats meet delays and another is at work, most pass their turns. |
| Searches | The whole cluster searches about as often as 16 nodes would. |
| Upstreams | While heartbeats meet delays, a new one gets up to 2.9 s, and the node goes back to the former one if that answers first. |
| Patience | Handshakes and silent connections get longer in proportion. A cut is still found at once, from TCP's resends. |
| Idle connections | Voters keep those between them for up to 31 s. |
| Heartbeats | Under heavy delays they go at the resting rate. |

We took each part out of the finished build in turn. These are the two tests of 144 simulated nodes, with 170 µs a packet and 4 ms a handshake, in one run each. Over ten seeds the whole took 2.4 to 2.5 s, and 7.6 to 9.5.

| Seconds until there is a controller, and all have permits | The controller freezes | The zones were cut apart for 10 s |
|---|--:|--:|
| As it was | not in 5 | not in 15 |
| All parts | 2.5 | 8.3 |
| Without turns for polls | 2.5, but then a permit ended | not in 15 |
| Without only the poller's confirmations | 2.5 | 10.2 |
| Without the changes to elections | not in 5 | 10.1 |
| Without rarer searches | 3.4 | 10.6 |
| Without keeping upstreams | 2.8 | 8.7 |
| Without patience | 2.5 | 7.3 |
| Without keeping idle connections | 2.5 | 12.8 |
| Without slower heartbeats | 2.9 | 10.0 |

**Patience gains nothing there.** On 240 nodes at 200 µs it cut the dials of replication links from about 800 a second to 100. But until turns could be passed it made permits worse, since a timeout had been the only thing that shed candidates.
Keeping upstreams shows with 16 s of round trips near 1.5 s: 86 of the 139 subscribers were taken for failed, and not 137. Only holding on to the new upstream had gained nothing.

A round of candidates now takes 19 s among 101. At first a bare majority in which only one voter had the last entry waited for that one's turn, which broke P5. A voter now brings its turn forward when two candidates in a row lack some of its log.
That election takes 1.7 s, or 3.6 under heavy delays. The fleet's runs were made before this.

Two designs were not built. Keeping all voters connected is 200 sockets on each for a rare event. Fixed pollers need no turns, but all of them may be among the half that is gone.

**Cost.** An election whose first candidates are dead is slower: among 101, three cost 190 ms and not 90. If the first dozen pollers are all silent and no controller can be elected, permits can end until a live one's turn. With half the voters gone that is about one case in 4,000.
A node that must search for the others may take 30 s to begin among a thousand. A cut that only a proxy hides is dialled anew after 9 s among 101 voters, and not 1.5.

The 160 real nodes were run with only the first forms of the polls, elections and searches. They formed in 18 s, and served about 25,000 operations a second through two kills of the controller, with no permit lost.

Couriers now dial on demand too, as forwarders do. One with a pattern subscriber still needs every node.

## The question for separate machines

Four cores hold about 160 nodes, and the simulator has no processors and no load. Do a thousand nodes on 125 machines, under the load that stopped them, keep serving when their controller is killed, and recover once all their permits have ended?

**They did,** in one run of each: [the figures](figures-of-fleets-at-level-4.md#a-thousand-nodes). The build from before did not stop altogether on these machines, in its one run. It took 8 s to replace a killed controller, permits ended 53 times, and it served three fifths as much.

Still open: the controller changed every few seconds under that load. We did not trace it. Our guess is that it is called slow, resigns, and so moves its work to the next machine.
