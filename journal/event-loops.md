# Event loops, or a goroutine per connection

A goroutine per connection is how Go servers are usually written, and Go's poller is an event loop already. We built on
loops of our own because a small read and write cost 8 µs of processor time, and about 40 µs if they wake a thread,
while a lookup costs under 1 µs. That was an argument, not a measurement, so the other side was built inside the real server.

In 48dcb9e, `TRADE_OFF=goroutines` gives each connection a goroutine that runs the same session code. It parks in
`net.Conn.Read` while idle, and on a channel while its replies wait to be saved, so it makes no more system calls than a plain Go
server would. Replication stays on the workers. 0dbd3b1 removes it.

Three nodes shared 6 cores of a quiet machine, with 2 workers and `GOMAXPROCS` 6 each, and 1M keys. `benchmarks/versus` ran the designs
in turn, three times for 1.5 s, and checked every answer. Figures are thousands of operations a second: the median, and the range.

| Case | Connections × pipeline | Loops | Goroutines | Ratio | Cores busy |
|---|---|---|---|---|---|
| 30% writes | 192 × 1 | 118 (111–123) | 91 (88–93) | 0.78 | 4.6, 5.0 |
| | 600 × 1 | 134 (120–169) | 111 (109–112) | 0.83 | 4.5, 5.1 |
| All writes | 192 × 1 | 65 (64–71) | 61 (57–61) | 0.94 | 4.1, 4.8 |
| | 384 × 1 | 82 (78–92) | 73 (64–74) | 0.89 | 4.3, 4.9 |
| 30% writes | 24 × 32 | 340 (339–367) | 338 (306–342) | 0.99 | 4.2, 4.6 |
| | 84 × 32 | 534 (523–621) | 484 (473–522) | 0.91 | 4.5, 4.9 |
| All writes | 12 × 32 | 160 (153–173) | 162 (149–187) | 1.01 | 4.0, 4.3 |
| | 48 × 32 | 260 (237–324) | 281 (267–300) | 1.08 | 4.4, 4.7 |
| One hot key | 192 × 1 | 48 (48–60) | 77 (73–84) | **1.59** | 2.2, 4.4 |
| | 600 × 1 | 67 (66–70) | 104 (95–106) | **1.54** | 2.1, 4.8 |

**The loops stay.** With one request in flight they do 6–29% more on less processor time, and with 30% writes their p99 is lower too
(7.1 ms against 9.2 at 192 connections). Go reads a socket once in vain before it parks, and schedules a goroutine for each request, where a loop's one wait
yields hundreds of sockets. A pipeline spreads those costs over 32 commands, and the ranges then overlap. Loops also give the simulator
one thread to step for each worker, and a round whose end is a natural moment to send a batch.

**Goroutines won on the hot key,** by borrowing cores. All of that load lands on one node, whose two workers were saturated while the other
nodes' four cores stood idle; goroutines spread over all six. For each busy core the loops did more (22,000 against 17,000 at 192 connections). A node
that has a machine to itself has a worker on every core, and so nothing to borrow.

**The wrong guess** was the size of the gap. We expected the loops to be about twice as fast unpipelined. Both designs pay the kernel for
one read and one write a request, and that is most of the cost.
