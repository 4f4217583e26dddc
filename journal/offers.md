# Opening an epoch in one round trip

## Problem

An epoch took two round trips between busy workers: `Open` and `Position`, then `Start` with the branch record and its sync. Every reply of the partition waits meanwhile.
A failure of one node in four opens 768 epochs, and its healing 1,792. In three traced kills of the controller, the slowest epoch of a node took 3 to 8 ms to open.

## Options

| Design | Why not, or why |
|---|---|
| Keep the epoch when only a replica changes | Every proof leans on one epoch having one set. |
| An active that stays goes on from what it last sent | A member drops records from when it seals, and it may get the map first. It also does nothing for a new active. |
| The member cuts back to the active's saved point, and takes the rest again | A new active's saved point lags. The member would cut a saved record, and a power cut before the next sync would lose its copy. This is now a planted bug. |
| **The active offers its branches and its unsaved records, and the member works out where they agree** | It is the same calculation on the other side. A member that cannot accept answers as to an `Open`, so the worst case is the old one. |

Only the last was built. It needs level 4, and costs sending the unsaved records once more, so a partition with over 256 KiB of them makes no offer.

## What was in the way

**A link acknowledges packets, not records.** A member that declines an offer ignores its records, but their packet is acknowledged, perhaps in the very answer that brings its `Position`. So those acknowledgements count only after an `Accept`.

**A member read its active's clock by the round trip that is now gone.** We first reused the link's last reading. A test of a clock that had stood still for a second then moved the partition's time by 750 ms.
The offer now carries the clock, and is declined unless that fits the last reading. That alone would have failed when it matters: after hours of calm the reading has drifted, so every offer of the first failover would be declined. Heartbeats therefore keep it fresh.

[Halving the wait](halving-the-wait.md#six-designs-each-by-itself) has the figures: by itself, it takes the opening of a kill's epochs from 11.2 ms to 7.6.
