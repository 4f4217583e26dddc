# A second reading of open bugs

By a model that had written none of these arguments. It read each file, and the code behind the stop, the recovery of a partition and the archive's audit. It built none of the fixes that it names.

A **proof** shows two runs that a server cannot tell apart, and that need different answers. An **attempt** was built and measured. A fix that was turned down unbuilt, for its cost or its format, is **neither**.

| Bug | Verdict | Why | Not tried |
|---|---|---|---|
| [A pop in doubt loses its element](bugs/a-pop-in-doubt-loses-its-element.md) | Attempt, and proof | Awaiting lost 6 of 20 in place of 20, but 5 in silence. The proof holds for clients that time out and resend. | |
| [A pop on its way is answered late](bugs/pop-sent-into-an-outage.md) | Proof | A saved pop and one that never arrived look the same. | |
| A pop is late on a slow link | **Neither** | That proof is of an outage. Here the node answers, and knows the reply's size. | Have the node undo a pop whose reply cannot arrive in time, as it does for `BRIEF`. |
| [Celery drops a job](bugs/celery-dropped-a-job-in-an-outage.md) | **Neither** | Celery does not repeat the write, but nothing forces the gateway to refuse it. The cap of a minute is ours. So is the drain's return to `--timeout`, though a stop has 28 s. | Let such a user wait for as long as it stays, and in a drain for all of the stop. |
| [A stop cuts a pipeline with a gap](bugs/open-a-stop-cuts-a-pipeline-with-a-gap.md) | Attempt, which half worked | It cured the single pipeline (10 cuts to 0), and not those back to back (10 to 9). It was dropped for that, and for stops of 21 s. | Keep it, and refuse writes once a long drain has begun. The file grants that this makes the cut harmless. |
| A stop cuts a pipeline that trickles | **Neither** | The attempt had no such client. The argument shows only that a pipeline's end cannot be seen. | The same refusals |
| [A crash closes a connection with CBC](bugs/a-crash-closed-connections-with-tls.md) | **Neither** | Both fixes were turned down unbuilt. | Offer no CBC on a supervised gateway. |
| [Three quick crashes close all connections](bugs/a-gateways-crash-lost-popped-elements.md) | **Neither** | One connection's input may crash each gateway, but that does not require closing the others. | Back off, and close only those with unanswered input. |
| [A partition that is out in the primary stops the mark](bugs/a-slow-node-aged-the-mark.md) | Proof | A later mark could hold an effect without its cause. | |
| One that is out in the standby does too | **Neither** | The argument assumes that its records can go only to its own nodes. The primary has them all. | Load that partition again on other nodes of the standby. |
| [A recovery or promotion drops a message](bugs/recovered-home-dropped-waiting-mail.md) | Attempt, and proof | Taking all old mail repeated messages. The proof covers mail on its way, and promotions. | Mail that was never sent is also dropped after a role change. A logged first sending would spare it. |
| [A name delivers past a restore that was given up](bugs/name-returned-to-the-original-unrewound.md) | Proof | It holds while a name keeps nothing outside the cluster. | |
| [An archive's damaged marks pass for good](bugs/marks-outlived-a-damaged-object.md) | Proof, of some window | Its length, ten minutes for each 64 MiB, is a choice. | A quicker audit where reads are free, as in a folder |
| [A deleted value outlasts its age](bugs/limit-deleted-values-out-of-reach.md) | Attempts, and proof | Both patches lost confirmed data. A node that is cut off cannot tell whether to erase. | |
| [A power cut after a pause ends holds early](bugs/a-power-cut-after-a-pause-ended-holds-early.md) | Proof for one copy. **Neither** with replicas. | The files are the same only in today's format. The file itself names an exact fix. | The node's time in each write of the journal. Or a replica that sees a pause saves the time before it acknowledges. |
| [So does a restart with a clock behind](bugs/paused-nodes-reading-lengthened-a-stop.md) | **Neither** | It weighs only taking every vote against taking none. | Pass on no reading that was carried across a pause, once that pause is known. |
| [Two old disks lose the last writes](bugs/limit-two-old-disks.md) | Attempt, and proof | The proof rests on P6, which has two nodes serve. The attempt broke just that. Why it failed its third seed is not said. | |
| [A recovery revives a refused write](bugs/limit-recovery-revives-a-refused-write.md) | Attempt | It cured the case, and broke redirects in plain failovers. The proof covers only rules at the recovery. | Hold the refusal until the voters have noted that failover. |
| [A moved deadline is off](bugs/renamed-key-lost-some-of-its-life.md) | Proof, that it cannot be exact | It need not be early, though. | Bound the difference by heartbeats, and take the safe end. |
| [Of two clocks the earlier wins](bugs/two-clocks.md), and [a date is never corrected](clocks.md#what-cannot-be-known) | Proofs | Both hold. | |
| Lives are up to 1.5% short, [also after a promotion](standby.md) | **Neither** | The promise allows it, but nothing shows that it must. | Never run the steady clock fast, and put the difference in the skew. |
| [A transaction keeps its own count](bugs/limit-count-of-a-transactions-message.md#a-role-change) | **Neither** | The fix needs a format level. | Log the counts. |
| [A script counts too few](bugs/limit-count-of-a-transactions-message.md#scripts) | Attempt, and proof for a cut | The count is also wrong with no fault, which the proof does not cover. | Ask each home while nothing is out. |
| [`TIME` goes back](bugs/time-went-back-across-partitions.md) | **Neither** | The file grants that waiting would be exact. | Wait, or refuse, past 500 ms. Log the latest time that was told. |
| [`XADD *` has its loan's time](bugs/lent-entry-was-delivered-idle.md) | **Neither** | Turned down for its cost. | Have a small Redis stream travel. |
| A large key's idle times are its loan's | Attempt | The exact rule refused a transaction on two busy keys. | |
| [An `expire` follows later deletes](bugs/one-full-disk-stopped-reads.md#the-key-that-is-due) | Attempt | Logging them all took the partition down. | |
| [Stale reads with `read-leases`](roll-calls.md) | Proof, by a model's search | A node that asks nobody cannot see that its clock stood still. The default has no such reads. | Remove the setting. |
| [Level 4 tears bare commands](bare-commands.md#pipelines), and [v0.4.0's sweeps pass loans](bugs/old-lender-let-a-sweep-pass.md) | **Neither**, but fixed by upgrading | A released node cannot be changed. The tearing is the gateway's. | At level 4, run a bare command that is small enough as a `MULTI`. |
| [A handover leaves out a frozen process, and `SCRIPT FLUSH` acts on one](bugs/a-handover-split-one-server-in-two.md) | **Neither** | It weighs a stale read only against waiting for ever. | Refuse that read. Send a flush along the survey. |
| A gateway that goes back keeps a cache stale | **Neither** | There is no argument. | Close tracking connections at a handover to an older release. |
| [Scripts from v0.4.0 are everyone's](bugs/scripts-across-handovers-and-crashes.md) | **Neither** | Their owners are unknown, but they need not be shared. | Give them to users without limits only. Others get `NOSCRIPT`, and load them again. |
| [Guesses block the right password](bugs/limit-guesses-block-the-right-password.md) | Proof | To let the right one in would answer every guess. | |
| [A word's hash is guessed freely](bugs/long-phrases-were-guessed-freely.md) | Attempt, and proof | It looks like a key, and a key must not be locked out. | |
| [A password travels in the clear](bugs/tls-was-off-by-default.md) | Proof | The client sends it before it reads anything. | |
| [Any user passes for a gateway](bugs/limit-any-user-passes-for-a-gateway.md) | **Neither** | It assumes that a gateway has no credentials. | A right, or a secret, for gateways |
| [A limited user takes others' resources](../docs/limits.md#chosen-limits) | **Neither** | A choice | Shares for each user |
| [Clients that do not read stop large pops](bugs/stalled-poppers-stopped-all-pops.md) | **Neither** | Freeing a gateway's copy of an element loses it only if there is no other. | Leave the reply with its node, or on disk, until its client reads. |
