# The status page draws copies, not a matrix

The page must show a failover as it happens, for 4 nodes and for 1,000. The obvious picture is a matrix of nodes
by partitions. At 1,024 partitions a cell is one pixel wide. At 1,000 by 16,384 there are 16 million cells, and
0.3% of them hold a copy. That arithmetic ruled it out, and it was not built.

Each node gets a block with one tile for each copy that it holds, actives first, filled column by column so that
the block also reads as a bar. There are three tiles a partition whatever the number of nodes, and about 50 a
node at both 60 by 1,024 and 1,000 by 16,384. A block is a canvas that is drawn only when its tiles change. A
dead node's block empties, and the roles that its peers take over are green for three seconds.

The page polls once a second ([it was twice](hot-keys.md#what-it-costs), when these figures were taken). A node caches the answer for 200 ms, so more viewers cost the cluster little more.
Partitions name nodes by their place in a list, under one-letter keys.

Measured with headless Chromium on a shared 32-core machine, against a made-up status, over 13.5 s with one
failover and the first drawing. Two runs each; the second had two small changes to skip unchanged text and
blocks out of view.

| Nodes by partitions | One poll | Gzipped | Polls | The page's main thread was busy |
|---|---|---|---|---|
| 4 by 1,024 | 69 kB | 5 kB | 27 | 0.5 s, 0.7 s |
| 60 by 1,024 | 68 kB | 6 kB | 27 | 0.8 s, 1.0 s |
| 1,000 by 16,384 | 1,067 kB | 151 kB | 21 | 4.5 s, 3.8 s |

The last status is 2,522 kB as `baton status --json` prints it, and 227 kB gzipped. So the compact form saves
less than expected on the wire, a third; what it saves is parsing. The two small changes are within the noise
of the machine. The largest cluster is usable but not light.
