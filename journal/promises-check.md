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

## Not covered

The recorder cut no network and no power, set no clock, and trimmed no history. A killed process keeps its page cache, so this says nothing of syncs.
