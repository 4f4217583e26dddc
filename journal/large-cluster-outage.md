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

## The question for separate machines

Four cores hold about 160 nodes, and the simulator has no processors and no load. Do a thousand nodes on 125 machines, under the load that stopped them, keep serving when their controller is killed, and recover once all their permits have ended?
