# Checking commands and streams in one search

## The problem

Faults leave writes in doubt: `-UNKNOWN`, or no reply. Such a write may take effect at any later
time or never, so each one can double a search for a linearizable order. A fault run has hundreds, and a
search that times out proves nothing.

The streams must also be tied to the commands: each acknowledged write once and whole, and no refused one.
Unique values do that for `SET`. They cannot for `INCR`, `DEL` or `LPOP`, which write no value of their own.

## Options

1. **Plain Porcupine**, with short-lived groups of keys to keep each history small.
2. **Settle doubts first**, by looking for each write's unique value in the stream, then search. Not built: it
   leaves the writes without a value in doubt, and needs a second matcher for the stream.
3. **Put the stream in the model.** The state holds a cursor into the group's stream. A write fits only
   where its effect is the stream's next transaction, and every transaction must be used.

Option 1 is option 3 with no stream, so both are in `internal/check/linear.go`: a workload without consumers gets it.
These are single runs of about ten virtual seconds on the tests' fake cluster, with four groups at a time, some 12,000 events and
about 700 calls in doubt. Each search had 4 s, on a busy 32-core machine.

| A group's life | Plain | With the stream |
|---|---|---|
| 2 s (24 groups) | 2 groups timed out | 0.7 s in all |
| The whole run (4 groups) | All 4 timed out | 2.7 s in all |

With sixteen groups at a time, and so a quarter of the doubts in each, the plain search passed in 0.6 s. So
rotating groups is enough until a bad fault piles doubts on one group, which is when the answer matters.

## The choice

Option 3. One search then shows linearizability, that the stream is exactly the applied writes, and that
replaying it gives the final read-back. A record of the simulator's size (1,500 events) takes 16 ms.

It has two costs.

- **A failure does not say which promise broke.** So the checker searches again under one excuse at a time: keys may
  expire early, refused calls may apply, pipelines may reorder, there is no stream. It names the first that helps.
- **Trimmed history that no consumer saw guides nothing.** There the model runs free, and must come out at the next
  snapshot. The report counts these gaps.

## Traps

These were found by reasoning, not by a failed run.

- The first model let a write in doubt run free in any gap, even the endless one after the stream's last change.
  Porcupine tries operations in the order of their calls, so it would have tried every subset of the unapplied writes there before the
  read-back. Now a gap opens only once everything answered before it has been placed, and a first search keeps doubts out of gaps altogether.
- Clients that wait for each reply cannot catch a frozen active's stale read: their read was sent before the
  successor's write, so the old value is legal. The stale clients keep sending without reading.
- A healthy status does not show that a corrupted disk is mended, since nothing may have read the damage yet.
  The fault runner spoils no other disk until it has wiped that one.

## Gaps with many writes in doubt

Three simulated runs ended with no verdict. In each, history was trimmed before a consumer saw it, and more writes in doubt took effect there than the four
that the first searches allow. All three histories were right. The table has processor seconds for the whole record, from single runs on a busy machine.

| | 38022041, gateway | 500989, gateway | 5054, transactions |
|---|--:|--:|--:|
| Before | no verdict | no verdict | no verdict |
| A write whose mark is in a reply or a stream must take effect by then, and uses no ration | 6.2 | 5.9 | 3.4 |
| An order is dropped once a member differs from the gap's snapshot, if no other call can change it | 6.1 | 25.9 | no verdict |
| Both, which we kept | 0.7 | 4.6 | 3.3 |

Both only take orders away, so neither can pass a wrong history. The first try counted only marks in snapshots, and left 500989 with no verdict: its writes were read, and then overwritten.
A hash of the state for Porcupine's cache was in all of those runs, gained nothing, and was taken out.
Many writes in doubt that took effect in a gap and left no mark, such as `INCR`, can still outlast the search. That fails the check.

## Writes in doubt that fit others' changes

A run on real processes had no verdict, though it had no gap. A gateway's kill had left 13 `INCR`s of one key in doubt. Each fitted the changes of later `INCR`s that were slow to be answered, and the mistake showed only at their replies. So the search tried every subset.

Now the first searches leave a change to an answered write that fits no other. And of equal writes in doubt that follow each other on a connection, the earlier takes effect first, which loses no order that matters.
That record then passed. The second rule also holds in the full search, so a wrong history with such pipelines is named, and does not time out. `doubts_test.go` has a record for each rule.

A second such record still took 1.3 million steps for 302 calls. Many connections' reads had waited out a failover, and each wrong choice cost every subset of them. So in the first searches, a read that fits is never put off. `scout_test.go` has a record that got no verdict without that.

[Scouts](scouts.md) have since replaced all of these first searches.

## Evidence that the checks can fail

A test plants 33 bugs in the fake, one at a time, and requires each to be reported under its own rule. Over ten repeats, 28 were
always caught in their first ten-second run, and the rarest took seven runs. The model's commands and scripts are also checked against Valkey 9.1.
The first long run of the correct fake, about 1,500 seeds, raised one alarm. It was a real bug in the fake:
an `end` that named the position of a snapshot which it had not delivered.
