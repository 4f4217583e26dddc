# An independent check of the promises

## The problem

Baton's checkers were written beside the server, so they may share its blind spots. We listed what [the manual](../docs/promises.md) promises,
and checked it with a throwaway recorder and checker that share no code with Baton. Those are not in the repository.

## The method

Four nodes and two gateways ran as real processes on one busy machine, on default settings, with 1,024 partitions or 16.
Clients spoke raw RESP, directly and through the gateways, pipelined, and never retried. They sent `SET … GET`, `INCR`, `ZADD`, `ZPOPMIN`, transactions, scripts, reads and seat holds of 400 ms.
Changes went to `baton follow` without a name, with one, and as two members of one name, and to `CHANGES.CONSUME` on each gateway.

Nodes, the controller among them, were killed, stopped, frozen for 30 ms to 3 s, made to limp, restarted on an empty or an old folder, drained, struck two at a time,
and all killed at once. One gateway and the members of the shared name were killed and frozen too.

Every write can be found in the stream by its value or its reply. So the history that is read at the end proposes an order,
and every reply and delivery must fit that order, real time and its connection's order.

## The results

The last pass, on ee42f7f, had 1.58M operations and 25 faults. Passes on four earlier commits had 8.0M and 211, with the same results.

| Promise | How it was checked | Result |
|---|---|---|
| P1, P6: no acknowledged write is lost | Each is in the final history, and replaying that gives the cluster's keys. | Held |
| P4, P6: no stale or uncommitted read; transactions are whole | Each reply fits the order and real time. | Held |
| A connection's commands keep their order in a partition | Each fits at or after the one before. | Held |
| P7: a refused write has no effect | None is in the history. | Held |
| P8: at most once through a gateway | Each increment and pop has one reply, or one call in doubt. | Held |
| A gateway hides a node's failure | An error is allowed only after its timeout, with several nodes down. | Held. Errors came only when all nodes were killed. |
| P2, P3: streams have no gap, repeat or abandoned change | Each consumer's lines equal the final history. | Held. Repeats came only after a member or a gateway failed, as documented. |
| P3: a role change ends a stream, with a reason | Every end has a reason. `baton-faults` also looks for streams that linger. | **Broken at 6a26cc6, and fixed**; see below. |
| P5: nothing hangs | No direct command waits 14 s, and the cluster is healthy again after each fault. | Held. This is much looser than the promised 5 s. |
| Expiry is never early; a seat is never held twice | Nobody learns of an expiry before the hold's request plus its lifetime, less the stated 1.5%. | Held. The earliest of all passes was 2.1 ms. |

Baton's own checks ran on ee42f7f too. `baton bench onsale` at 10,000 operations a second, in the full and the hot mix, directly and through a gateway, went through
a kill of the controller and a freeze of 2 s: no violation, and no error through the gateway. `baton-faults run` passed a minute with gateways and a minute without.

## What it found

**A stream on disk could starve, and outlive its epoch.** `baton-faults run --seed 45866231` broke `P3 lingering` at 6a26cc6. A slow consumer's stream got neither a change nor its end for 32 s.
A worker passes over streams that need the disk, and leaves them to another thread only if the batch has room. With `BYTES` of at most 128 KiB, the connection's streams in memory could fill every batch.
f513551 tells such a stream of its end, and ee42f7f gives it its turn. `TestAStreamOnDiskGetsItsTurnBesideOneThatFillsEveryBatch` gave it 0 batches of 20 before that.
The seed passes now, which proves little, since it repeats the faults and not the timing. Our own recorder missed this bug: its consumers kept up.

**A failover can lengthen a key's life.** With two nodes struck at once, a seat was read 202 ms after its lifetime. That is by design, up to 250 ms, but the manual did not say so. Now it does.

## That the checks can fail

We corrupted a record in 27 ways, at least one for each rule, and each was caught by its rule. We also ran two of the [planted bugs](planted-bugs.md) as real processes.
`known-number-runs-again` was caught within 30 s.

`no-lease-check-on-reads` **passed at first**, through freezes of every length. Our guess is that reads of busy keys waited behind writes that the frozen node could not save.
So we added a fault: freeze a node, overwrite quiet keys of its through a gateway, queue reads of them at the frozen node, and thaw it at once. That showed 9 stale reads in 10 tries with the bug, and none without.

## The second check: databases, pops, messages and the rest

We repeated all that after adding databases, blocking pops, messages, bitmaps, fields' deadlines, import, limited users and restoring to a moment.

The recorder gained a second workload, which uses the same key names in databases 0, 1 and 2. Half of the final runs had TLS and users, and gave each server a network stack of its own, so that it could be cut off, both ways or one.
Two new faults were aimed at [commands that run while an epoch opens](after-the-map.md) and at a restarted voter's shorter wait: striking a second node 5 to 125 ms after the first, and staggered restarts with one empty disk.

The last pass, on 129b4a0, had 253,000 operations and 41 faults, on three cores. A full one on 1cd51a1 had 817,000 and 90, and also repeated the checks of users, restores, age and flushes. Passes on four earlier commits had 5.1M and 361. The first table's promises held again, in database 0 and above it.

| Promise | How it was checked | Result |
|---|---|---|
| A pop takes effect once, and gives its element | Each acknowledged push is popped once, in order and in its own database, or is still there, or is covered by a pop in doubt. | Held |
| A waiter sleeps beside no element, and keeps its place | No null while an element was there. Five waiters line up on two gateways before each fault, and are served after it. | Held |
| A pop gets the gateway's timeout after its own | The time of each error. | **Broken, and fixed** |
| P9: every message and key event is heard once, in one order, and only if saved | Long and short subscriptions, on gateways and nodes. Some subscribers read what the message's transaction wrote. | Held |
| A field's deadline is never early, and a bit is won once | Holds by `HSETEX FNX`, and claims by `SETBIT`. | Held |
| A database answers as one Valkey does | Random pipelines of 42 commands, with transactions and `FLUSHDB`, sent to both through the faults. | Held |
| An import and the way back lose and repeat nothing | Both ran through all faults, and their links were broken. The way back was killed. We compared every key at the end. | Held |
| Limited users see and change only their own | 4,455 tries: alone, in transactions, scripts and tagged requests. Also streams, key events, the status and a reload. | Held |
| `restore --at` is exact | Five moments around failovers, each restored after a `FLUSHALL`, and compared with the writers' own times. | Held, within the stated 250 ms |
| `--history-age` | Values deleted in seven ways during a failover were in no file 12 s later. | Held. **The simulator showed trims that came too soon; fixed.** |
| `FLUSHALL` through a gateway keeps its place in a pipeline | 14 flushes, each as a database's active failed, beside a waiter. | Held |

redis-py on its default options ran a job queue with messages through eight faults, with no error. Of 41,000 odd commands to a database, those that Valkey answered differently were of three harmless kinds:
Valkey takes any word for `FIELDS` in some commands, it accepts a `RESTORE` whose lifetime overflows, and we had set it to refuse reads of bits beyond 16 MiB. 50,000 commands with random arguments crashed nothing.

### What it found

**A pop in flight was given up too soon.** While a gateway was cut off, `BLPOP q 1.5` got `UNKNOWN` after 1.85 s, where the manual promises 3.3 s. Its write was given more time only while the command's own timeout ran.
The element may be lost then. Baton's checker had allowed for a pop's own timeout only when judging lateness. It now does so for earliness too, and fails 2 seeds of 200 on the old code.
See `TestAPopInFlightGetsTheGatewaysTimeoutAfterItsOwn`.

**A refilled node trimmed history that was younger than half of `--history-age`.** One of about 800 seeds with a limit showed it. A fetched segment could span two steps, which left no slack for a partition whose time lags its node's.
See `TestAFetchedSegmentSpansOneStepFromItsNewestRecord`.

The checker's author wrote both fixes, so this check is not independent of them.

### Changed tests

We also read every test that had been changed after it failed. Most had been wrong, and their replacements are as strict. Besides the pop's timeout above, three were not as strict:

- **The check of history's age** allowed for drifting clocks a twentieth of the whole run, which after 30 s left nothing of a limit of 3 s to check. It now allows the difference that it has measured between the clocks, and 5% of the limit.
- **`TestSuccessorsWhoseClocksAreAheadEndNoHoldEarly`** had gained a write before each failover. The old test was right: since the branch record is stamped before it is sent, each failover of a quiet partition sets its time back by two round trips.
  That only makes holds end later, within the stated 250 ms. The quiet case is tested again, with a bound of 50 ms on that side.
- **`TestANodeGoesAwayDuringAMove`** no longer demands that all rebuilds start at once, since [healing is now in waves](healing.md#healing-in-waves). It demands that none waits while its nodes have room.

### That the second checker can fail

We corrupted a record in 27 ways, and each was caught by its rule. Four planted bugs ran as real processes, and each was caught within 25 s:
`feed-resumes-from-now`, `mail-escapes-unsaved`, `late-pop-is-called-a-timeout`, and `fields-expire-early` cut down to 100 ms.

Our one false alarm was a miss before an `UNSUBSCRIBE` that had waited for the timeout, which P9 allows.

## The third check: transactions, Redis streams, the archive and mixed releases

Somebody who wrote none of Baton repeated the check for v0.4.0, with earlier testers' recorders and some new ones. Seven stages ran in turn, each on four or five real nodes and their gateways, on four cores of a busy machine.
They had single faults, two at once, slow scripts, mixed releases, transactions, Redis streams, and the archive. Besides the earlier faults, packets were dropped, connections reset and killed, and gateways handed over.

The last pass, on 2a4280ca, had 1.87M answers and 151 faults. One on 10074cfd, without the slow scripts, had 2.04M and 137. **Every row held in both.**

| Promise | How it was checked |
|---|---|
| P1, P6, P7 | Each write to a shared key also appends its id to a list, which gives the order. Every reply must fit that and real time, and no refused write is in it. Replies and final values equal Valkey's. |
| P2, P3 | Three readers of all streams agree, have no gap, and add up to the keys. Each end has a reason and the right sequence. |
| P4 | No epoch is served by two nodes. A frozen node's keys are overwritten, reads and writes are queued at it, and it is thawed. |
| P5 | No stream request takes 5 s, no process ends by itself, and the cluster is healthy at the end. Role changes were not timed one by one. |
| P8 | No two increments get one value, and each counter ends between those answered and those in doubt. Errors come in time, and are not of a kind that clients retry. |
| P9, and blocking pops | As in the second check. |
| P10 | Transactions, scripts and watches read and append to lists in several partitions. None is torn, their dependencies and real time form no cycle, and each has its message and all its parts in the streams. |
| P11 | Random stream commands are compared with Valkey. Groups deliver each entry once, and a reader from `$` misses none. Mirrors from the changes equal the cluster. |
| Lifetimes | `PTTL` against the client's clock: at most 1.5% and 3 ms short, and 255 ms long. |
| Named consumers | Two members of a name in `baton follow` are killed and frozen, and two clients use `CHANGES.CONSUME`. Each name gets every value that six counters took. |
| Archive and backups | Two archivers are killed and frozen too. Each restore keeps the sum of some accounts. It has a prefix of each chain of writes across partitions, which ends at about the time stated. |
| Mixed releases | The first stage's load and rules, with nodes and gateways that change between v0.3.0 and this release as they restart. The upgrade is then finished through a kill or a freeze. |

Runs aimed at the latest changes found nothing either: three nodes with 256 partitions under 91 overlapping faults, reads of due keys on three full disks through a restart of all,
a `RENAME` of 400,000 due fields through a failover, and the limits on connections.

### That the third checker can fail

Every pass ends with four forged records, and fails unless the expected rules catch them. They have lost writes, stale reads, gaps in streams, lost pops and messages, short lives, a named consumer's gaps, swapped transactions, a repeated delivery and a hole in a restore.

### False alarms

Two rules were wrong, and we changed them. Nobody else has checked those changes.

- A client found its connection closed 1.7 s after its gateway had been restarted. The rule excused only a fault during the request. It now excuses one since the connection last answered.
- Scripts that run for about a second were answered after up to 5.4 s, with a timeout of 1.8 s. P8 does not count the time for which a connection's own script runs, which a client cannot measure. So those scripts are not timed.

## Not covered

The recorder cut no power, delayed no packet, set no clock, and trimmed history only for its age. A killed process keeps its page cache, so this says nothing of syncs. Imports came from one server, and not from a cluster.
The third check used no TLS, users, buckets or forced recovery.
