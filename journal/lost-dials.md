# A lost dial cost a second

Peers that hear nothing for 1.5 s dial anew, and TCP repeats a lost SYN only after a second. So a cut of 1.5 s stopped a partition for 2.5 s, which is past a gateway's timeout.
We had [known that and left it](checking-gateways.md#wrong-guesses), and the simulator's calm kept its cuts to between 0.5 and 1 s.

| Option | Why not, or why |
|---|---|
| A shorter timeout for each dial | On paper: nothing connects once a round trip is longer than the timeout. |
| Have the kernel repeat sooner | Linux has no plain socket option for a SYN's first timeout. |
| Overlap whole dials, above the host | On paper: a slow TLS handshake would breed more handshakes, on a node that is already short of processor time. |
| **Overlap only TCP's connects, inside the host** | Every dialler gains, and no caller changes. |

A dial with no answer opens a spare socket every 100 ms, and the first to connect wins. At a round trip of 310 ms the first try still wins, at a cost of three SYNs. The spares are closed before their answers come, so the listener accepts none.
The gap grows by 1 ms for each dial beyond a hundred that the process has under way. A node that is cut off from a thousand others thus adds a thousand SYNs a second, and for it nothing is gained.
A silent machine gets ten SYNs a second for each link that wants it, where it got one.

That was not all. After a dial had timed out, peers paused for up to 250 ms and gateways for 100, with nothing in flight. The pause now counts from the dial's start.
Over 59 cuts of 10 ms to 10 s, a simulated link is back within 110 ms of each end. The calm's cuts now last up to 1.4 s on every seed.
We also made every fault of the calm a cut of one length. Of 100 seeds, these had a call fail at a gateway:

| Cut | Before | After |
|---|--:|--:|
| 1.4 s | 4 | 0 |
| 1.55 s | 8 | 1 |

We did not trace the last one. It had 250 ms of the gateway's 1.8 s left for the links, an election and a role change.

## Shorter cuts

A cut that ended before anyone dialled anew left the old connections to TCP, so one of 0.7 s cost 1.5 s. That was [mended later](bugs/short-cuts-cost-a-second-and-a-half.md).
