# The promises, checked after the short ways

A tester (a model) who had written none of the code ran an independent load and checker on real processes, with five nodes and two supervised gateways. It records every request, reply, message and streamed change, and judges P1 to P11, which include the brief's five. Each run had about a minute of faults, on four cores that other work kept very busy.

| Commit | Faults | Answered | Result |
|---|---|--:|---|
| 53cb5796 | Handovers and crashes of gateways, two at a time, beside kills and freezes | 162,046 | Held |
| 53cb5796 | Cuts, kills and gateways' crashes, with users and large values | 103,966 | Held |
| 53cb5796 | Stalled disks and power cuts, also of all nodes | 147,706 | Held |
| f1dd952a, with the short ways of gateways and links, and beats | Stalled disks, power cuts, cuts and moves | 133,720 | One slow pipeline, one closed subscriber |
| f1dd952a | Cuts, resets and stops, with mixed leases | 206,653 | Held |
| b4416519, with early reads and direct clients' short way | Stalled disks, a power cut, cuts, a freeze and moves | 101,109 | Three slow pipelines |

No run had a wrong answer, or a lost, doubled or torn write. The on-sale ran through a gateway with a timeout of 8 s, with two consumers, a kill, a freeze of 4 s and a disk stalled for 5 s. At 131d4fc4 and b4416519 it had no error and no violation, and no write waited over 0.75 s.

- **Slow pipelines.** The load gives a whole pipeline 40 s. Some have 250 commands, many of them contended transactions across partitions, which run one by one. When that failed in a build that logs idle clients, none had waited 10 s for a reply. So P8 held, as it times each command from its turn. Whether v0.4.0 is quicker there was not measured.
- **Closed subscribers,** four in all, and all at the gateway with a timeout of 1.8 s. None was left with a gap. By reading, a further `SUBSCRIBE` timed out after some of its messages had come. That was not confirmed.

**Not covered:** a high rate, since the cores allowed only 2,000 to 3,000 requests a second, and 30,000 in the on-sale. Whether beats were on. At b4416519, faults of gateways. Old, empty or full disks, clocks, TLS, level 4, backups and recoveries. Nothing tested the dropping of long replies under a real shortage of memory.
