# A backup is the actives' own snapshots

A backup must be exact within each partition, be taken under load and through failovers, and leave consumers
able to resume. There were three places to take it from.

- **A consumer's stream, opened with `SNAPSHOT`.** It needs no new command. But it carries no record indexes and no
  named consumers, and a restored partition could not continue the failover log from it. Not built.
- **Copying nodes' folders.** No moment makes the journal, the segments and the snapshots agree, and it restores only
  into the same nodes. Not built.
- **The snapshot file that a node writes anyway.** It is the exact state at a saved record, with the failover log and the
  consumers. Restoring one is the swap that a refill already does. We chose this.

So the active checks its lease, writes a snapshot and sends the file. The lease is what makes "every write acknowledged before
the backup began" true of a deposed active that has not heard yet. The price is one extra write of the data on the actives,
which also shortens their next restart. A partition is the unit of retry, so a failover costs the partitions in flight.

## How many at once

Four nodes, 1M keys (277 MiB) in 1,024 partitions, 10,000 operations a second with 30% writes. The nodes, the load and the
backup shared three cores, and the disk was shared with other work. Two runs each. The p99 is the bucket of the nodes' own histogram.

| `--parallel` | Backup took | Write p99 was under |
|---|---|---|
| no backup | | 17 ms, 8 ms |
| 1 | 18.2 s, 18.4 s | 34 ms, 17 ms |
| 8 | 4.9 s, 5.7 s | 34 ms, 34 ms |
| 32 | 3.8 s, 3.2 s | 268 ms, 67 ms |

One at a time spends 18 ms on a partition of 277 KiB, which includes two syncs. Eight is the default: 32 saves a third of the time and at least doubles the p99.
Verifying took 0.6 s. Restoring into three nodes took 17.7 s, in which some replicas were dropped and admitted again before it ended healthy.

## What the first design missed

- **A restore that is run again could mix two backups.** The cluster knew the history id and the highest epoch, and two backups of a quiet
  cluster share both. It now keeps the backup's own id, and refuses any other.
- **"Loaded" is not final.** An active can fail after taking its snapshot and before a replica has it. So the tool keeps no list of what it has sent.
  It offers a snapshot to whatever is not serving, until the cluster is healthy. That same loop is how it resumes.
- **No timeout fits a step.** One partition may take minutes to snapshot, and a frozen node looks the same. The tool gives a step up when the cluster
  says that the node is down.
- **Checksums in each block are not enough.** They pass a file that was swapped for another partition's. The manifest has each file's SHA-256. A node's files are also padded
  to whole disk blocks, and nothing checks the padding, so a backup's are not: the test flips a bit in every byte, and each is refused by name.
- **Waiting for the backup counted against a role change's deadline,** so any restore of over four seconds logged errors and would have set off an alert.
