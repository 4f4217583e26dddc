# Writes of 16 MiB can outgrow a container of 512 MiB

**Found by** a reading of the journal (by a model), and then measured. It is not fixed.

**How it shows.** Three nodes sized for 512 MiB hold 150 to 185 MiB of keys, and take `SET`s of 16 MiB without a pause. No cgroup was used, so no kill was seen.

**Cause.** Each copy holds such a write several times: in an input buffer of 32 MiB, the record, each link's output, the journal's batch and the key, and the old value for undo. A heap profile showed up to 230 MB live.

**What was tried.** The figures are the highest peak of the three nodes, in MiB, from single runs on a busy machine.

| | One writer | Eight | Eight, through a gateway |
|---|--:|--:|--:|
| As it is | 468 | 672 | 578 |
| Keeping no spare input buffer of over 4 MiB | 452 | 682 | 591 |
| That, and holding writes back while the logs have over 24 MiB in memory | 461 | 569 | 508 |

The last cost eight writers half to three quarters of their rate and still passed the limit, so neither was kept. A fix has to remove copies: read a large request straight into its record, and send that record to the disk and the links from where it is. The case is `e2e/known/huge_writes_outgrow_a_small_node.py`.
