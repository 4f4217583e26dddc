# A name with `From: Now` skipped writes after a restore or a recovery

**Found by** an independent tester of this round's fixes to the tools (a model).

**How it showed.** A follower ran through `baton recover`, and never got 92 of 1,500 writes that were confirmed afterwards. Another was stopped during the restore of a backup older than its name, and got none of the next 200.

**Cause.** The name's record was lost with the data, so it took a new "now".

**First fix.** A running process has stored its start when it joined, so it takes a missing position for a loss and goes from 0. Any name that joined with no position started at the loss, while the history reached back to it.
That had two faults, which its author noted. A lost name that came after the trim skipped writes with no word. And a new name got older changes, for as long as the history lasted: a mailer that was added a week after a restore would have sent a week's mail.

**Fix.** A name stores its start in every partition before it claims any, so after a forced recovery the other partitions know which it is, and the consumer asks them. Neither fault is left there, at any time.

After a restore of an older backup, no fix can be exact: the cluster and the joining process are in the same state, byte for byte, whether the name ran before or not. So the loss's age decides.
For an hour the name starts at the loss, since programs that were running come back soon. After that it starts now, and each partition that passes over changes says so with a rollback whose reason is `skipped`, until a commit.

**Rejected.** Refusing an unknown name is safe both ways, but every new name on a cluster that was ever restored would need an operator, for good. A snapshot would give a new mailer every key.

**What remains.** Where no partition can tell, a new name that starts within the hour gets up to an hour of older changes, and a lost one that comes later misses changes and is told so. A database above 0 has one partition, so none can tell there. If the backup lacked it, its hour runs from its first use.
`e2e/known/new_name_just_after_a_restore.py` and `lost_name_comes_late.py` show the two. A build with no hour made the first hold, but by the same rule every lost name then skips its changes. Extra changes do less harm than missing ones, so the hour stays.

**Test.** `TestARecoveryTellsALostNameFromANewOne`, `TestNameFromNowMissesNoWriteAfterARestoreThatLostIt`, and those of `partition/first_start_test.go`.

**Cost.** A name's first join with `Now` writes twice to each partition that has had a loss. A failover log in a snapshot has one more optional field, the time of a loss.
