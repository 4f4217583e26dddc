# Finding hot and large keys

One hot key fills one worker while the cluster looks idle, and status could not say which. The aim was to name it within 5 s, for under 2% of a node's time.
A pipelined read takes about 1 µs, so that is 20 ns for all counting together: less than one reading of the clock.

## Hot keys

Four designs were compared in a small program outside the node, on 3 s of one worker's requests over a million keys with a Zipf skew of 0.99. Each cell has the time for each request,
how many of the true top ten were named, and the error in the hottest key's rate. Accuracy is the mean of 20 runs, and time the best, on a busy machine.

| Design | 2,000 requests a second | 400,000 |
|---|---|---|
| Space-Saving with 256 counters, on every request | 146 ns, 9.9, 0% | 159 ns, 10, 0% |
| A count-min sketch of 4 by 2,048, on every request | 20 ns, 9.1, 1.5% | 22 ns, 10, 0.3% |
| One request in 64, counted exactly | 3 ns, 1.1, 48% | 8 ns, 9.7, 2.7% |
| **About 500 samples a second, and at most one request in 8** | 15 ns, 7.9, 11% | 1.2 ns, 8.6, 6% |

The sketches are the most exact, but the cheaper one alone takes the whole 20 ns, with its table in the cache. A fixed stride is blind on a quiet node: it missed the hottest key in 8 runs of 20.
A stride that follows the load spends time only where there is some to spare, and named the hottest key in every run. It also leaves so few samples that they can simply be kept and counted.
The same samples are timed, which gives each command's time in `INFO commandstats`.

## Large keys

Noting sizes as keys are written would be prompt, but every write on every copy would pay, and a list of the top ten cannot refill itself when they are deleted. It was not built.
A background survey costs writes nothing. It is slow on a large node, so it takes first the partition whose size has changed most, and measures the listed keys again each second.
The first version took a partition's lock 128 times in a row, and waited at a partition that a script had borrowed. It now pauses between steps.

## Counts

An atomic addition for each count would take much of the 20 ns. A worker adds to plain numbers, and publishes those that changed after each batch, before the replies leave.
A partition's commands are counted in its store, which a command has to itself anyway.

## What it costs

The first measurements could not show the target of 2%. The machine had no counters of instructions, and was shared, with a load of 40 to 95 on 32 cores. Two methods disagree.

Profiles of one node with one worker put the new code at about 1.4% when it is saturated with pipelined reads, and 1.3% at 10,000 single requests a second.
The second is mostly fixed: 0.5% for samples, and 0.35% for the thread that counts them and surveys. But a profile misses what new code does to the caches of the old.

So the two binaries were also run at the same time on one core, at a fixed rate, 17 times for 8 s. The table gives processor time for each operation, after over before.

| Load | Before | Median | Middle half |
|---|--:|--:|---|
| Pipelined reads, 200,000 a second | 1.0 µs | 1.079 | 1.04 to 1.11 |
| The same, with the status page open on the new binary only | 1.2 µs | 1.032 | 1.01 to 1.08 |
| Pipelined, 30% writes, 60,000 a second | 4.0 µs | 1.013 | 0.95 to 1.07 |
| Single requests, 30% writes, 10,000 a second | 27 µs | 1.027 | 1.00 to 1.03 |
| The old binary against itself, as in the third row | 3.8 µs | 1.003 | 0.96 to 1.02 |

The first two rows cannot both be right, which shows the noise. All four are above 1, so we feared 3%, and repeated it on virtual machines of four cores that ran nothing else, 15 times each:

| Load | Watching, over none | Range | 7726728, with all the new commands and databases, over b207177 | Range |
|---|--:|---|--:|---|
| Pipelined reads | 1.018 | 0.997 to 1.028 | 0.948 | 0.941 to 0.966 |
| Pipelined, 30% writes | The run did not finish | | 0.997 | 0.93 to 1.12 |
| Single requests | 1.008 | 0.992 to 1.019 | 1.009 | 0.986 to 1.033 |

So it costs under 2%, with little to spare on the cheapest commands. Pipelined writes are too noisy to tell: the old binary against itself gave 1.017.

One poll of the status page cost 5.6 ms with 256 partitions. It now keeps its compressor, and polls once a second instead of twice.
