# A lock on each partition, or an owner

A connection's worker runs each command itself, under the partition's lock. The alternative gives each partition to one worker and sends
commands to it. A partition's data then stays in one core's cache and workers never contend, but a command for another worker crosses threads twice.

In 48dcb9e, `TRADE_OFF=owners` does this for plain commands. A session parses all its input and makes a parcel for each owner. It runs its own
worker's parcel at once. The others leave together at the end of the round, with one lock and at most one wake-up for each pair of workers, and come back the
same way. Arguments are not copied and nothing is allocated; replies are copied once, to put them in order. 0dbd3b1 removes it.

The method is that of [event-loops.md](event-loops.md), in the same runs. Figures are thousands of operations a second: the median of three, and the range.

| Case | Connections × pipeline | Lock | Owner | Ratio |
|---|---|---|---|---|
| 30% writes | 192 × 1 | 118 (111–123) | 114 (95–122) | 0.97 |
| | 600 × 1 | 134 (120–169) | 141 (117–156) | 1.05 |
| All writes | 192 × 1 | 65 (64–71) | 72 (65–73) | 1.11 |
| | 384 × 1 | 82 (78–92) | 88 (73–90) | 1.08 |
| 30% writes | 24 × 32 | 340 (339–367) | 314 (310–392) | 0.93 |
| | 84 × 32 | 534 (523–621) | 523 (453–610) | 0.98 |
| All writes | 12 × 32 | 160 (153–173) | 162 (162–186) | 1.01 |
| | 48 × 32 | 260 (237–324) | 260 (250–293) | 1.00 |
| One hot key | 192 × 1 | 48 (48–60) | 55 (52–56) | 1.14 |
| | 600 × 1 | 67 (66–70) | 61 (51–66) | 0.90 |

**It is a tie:** the ranges overlap in every row. Owners have the better median for unpipelined writes, but won only four of those six pairs of runs.
**The lock stays because it is simpler.** Owners took 200 more lines for plain commands alone, and transactions, scripts and streams would each need their own.

**The wrong guess** was that owners would lose clearly with one request in flight, by paying two wake-ups for each command. Under load the other worker is
seldom asleep, and a round's commands share the crossing. The opposite hope failed too: with a thousand partitions the lock is rarely contended, so there was little to win.

**What this does not show.** Each node had two workers, so only half of the commands crossed; with 32, nearly all would, in smaller parcels. And the owner still took the
partition's lock, since the journal's and replication's threads use it too. A design with no lock would save that, but make every acknowledgement a message.

## Owners with their own journals and links

A minimal store in which one thread owns everything was 13 times as quick as Baton, so we tried the whole design. It needed no new code: a worker that owns its partitions, journal and links, and
gets each request directly, is a node with one worker. `experiments/owners.sh`, in 6fdf3ee, runs three machines of K cores as one node each, or as K nodes each, on the code of 679f921.
The machine was busy with other work. Thousands of operations a second, as the median and range of three alternating runs of 2 s:

| | Two cores: shared | Owners | Four cores: shared | Owners |
|---|--:|--:|--:|--:|
| All writes, pipelined | 228 (207–278) | 253 (208–268) | 517 (450–751) | 498 (464–573) |
| 30% writes, pipelined | 536 (514–667) | 491 (394–562) | 1,052 (631–1,212) | 750 (609–862) |
| 30% writes | 141 (123–152) | 193 (185–214) | 258 (255–287) | 270 (208–314) |
| One hot tag | 39 (37–41) | 27 (22–34) | 71 (71–88) | 25 (25–27) |

Owners had to gain a fifth, and lose nothing on a hot tag. They gained in one cell of six, and **lost 30% and 65% on the hot tag**, since one core then does all of a partition's socket work too. Shared partitions stay.

The trial is unkind to owners in two ways: each pays for a node's heartbeats, and the load spreads its connections evenly, so the hot owner had fewer. We did not go on to 8 and 16 cores.
The cell that they won is the one that [workers starting their own syncs](frames.md) later won for shared partitions.
