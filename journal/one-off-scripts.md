# Scripts that are sent once

**The problem.** Some applications write their values into the text of each `EVAL`. Through a gateway, each such script took 80 times the processor time of a repeated one, and a pipeline served 170 a second.

**Three causes.**

1. The gateway asked whether a script may publish before it had compiled it. An unknown one counts as publishing, so it waited for its connection's commands on other partitions. It now asks again after compiling.
2. The cache was one map that each insertion copied, at the gateway and at the node. A supervised gateway then compared all of it with its keeper's copy. Now the cache has 256 small sorted buckets, of which an insertion replaces two, and the keeper is told what came and went. Finding a script still takes no lock.
3. A regular expression looked for the names of pops, with case folded. It is three plain searches now. That showed only in the profile of a test with scripts of 128 KiB.

**Figures.** One pipeline of 4,000 scripts through a gateway to three nodes, one run each on a busy machine. The time is that of all four processes.

| | A second | µs each |
|---|--:|--:|
| New scripts, before | 170 | 3,608 |
| New scripts, with all three cures | 16,010 | 128 |
| One script, repeated | 41,000 to 51,000 | 35 to 45 |
| New scripts in one Valkey, not saved | 66,000 to 92,000 | 8 to 12 |

An earlier trial took the cures apart. From 287 to 825 a second, the first alone gave 2,012, and with a cache of 16 in place of the second, 7,453. The small cache alone gave 835, so the first guess, that the cache was all of it, was wrong.

**Not chosen.** `sync.Map` would hash the digest again on each `EVALSHA`, though it is a hash already.

**What is left.** A new script is compiled twice, at the gateway and at the node.
