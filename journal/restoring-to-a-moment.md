# A restore to a moment brings the backup forward first

After a stray `FLUSHALL`, a backup alone lost everything since it was taken, although the cluster still had each of those changes in its history.

## Where the history is applied

- **In the old cluster, by cutting its logs back.** That is the quickest. But no log is ever cut below its saved point, much rests on that, and a wrong guess at the moment would be a second mistake with no undoing. Not built.
- **In the new nodes,** by sending records after each snapshot. It needs no room on the operator's machine. But a moment that one partition cannot reach would be found with half a cluster loaded,
  and both clusters would have to run until the end. Not built.
- **In the tool, which writes a new backup.** We chose this. Every refusal comes before a node is touched. The result can be verified and kept, and the restore that follows is the one that already survives failures.

It costs a second folder, and memory for the partitions in hand. The tool uses the nodes' own store to apply records, so new kinds of change need no work here. Deadlines of hash fields were added the same day, and needed none.

A consumer's stream could not be the source, for the reasons that it [cannot be a backup](backup.md). So the active gives raw records, through a command that keeps no state, and confirms its lease for each answer. Otherwise a deposed active could say that its log ends too soon.

## What "exactly" means

Times never fall along a log, so "no later than the moment" is a prefix of it, which is a state that the partition really had. Across partitions there is no such order, only the actives' clocks. We say so and do not pretend otherwise.

Two kinds of moment have no such prefix. We first saw only the clocks' being set back, which makes an hour come twice. An idle partition has no record in that hour, so the test is on the branch record, read by the old skew and by the new.
The other is the time before a forced recovery: the log is whole, but changes that had been acknowledged are missing from it. A cluster that was itself restored has the same gap. Its databases that were first used later are
marked as if they had one too, which the tool [passes over](bugs/restore-refuses-good-moments.md).

Trimmed history does not always stand in the way. If the records that are gone changed no key, as on an idle partition, the tool steps over them.

## Figures

Three nodes and the tool on one machine of 32 cores, with a load average of 45 from other work. A backup of 200,000 keys (55 MiB) in 1,024 partitions was brought forward by about 1.3 million changes, to 400,000 keys (111 MiB).
Two runs took 3.6 s and 2.7 s, verifying included, in under 90 MB of memory.
