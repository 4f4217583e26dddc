# Checking gateways

## The problem

The rules for resending were searched in a model, but the gateway's code had only scripted tests. The checker knew nothing of gateways.

## What was built

A call through a gateway is judged by the search that judges any call. That search already uses each call once, and ties it to the stream, so a
write that ran twice fails it. Only the diagnosis is new: if the history passes once each such write may have a twin, the rule is `P8 once`.

Three things needed more.

- **Order across a partition's slots.** The search covers one slot. Joining slots would multiply its states, and the stream already gives the order.
  So a mark places a write in the stream, a read fits wherever its slot's keys give its reply, and each call of a connection must fit at or after the one before.
  That takes one pass, and replaced a rule that compared only writes. It holds of direct connections too.
- **Commands across slots** are taken apart into a transaction for each slot. A sum is split only if it is 0 or all, and otherwise only bounded.
- **"No error through a short fault."** The record cannot say whether a storm left a partition able to serve. So a run ends with a *calm*, in which single faults
  strike a healthy cluster, and any error fails the check. Outside it, a gateway may give up neither before its timeout nor long after.

## What it found

| Finding | Seeds | Cause |
|---|---|---|
| A connection's reads went backwards | 2 of 2,400 | On a hot key the gateway numbers some reads, so that a second sending gets the first reply. One went ahead of a read with no number, which was run again after a failover and saw later writes. The model has no such reads. |
| Answers after twice the timeout, which is past go-redis's own | 18 of 2,000 | A command's time began when it started, though it might have waited a whole timeout for the map or for a read. |
| A healthy partition silent for 3 s on one link | 1 of 1,500 | A deposed active held the reply to a write, was refilled, and became active again. It no longer knew that write's branch, and waited with the patience of an active that serves. A link's later requests stood behind it. |
| A restart of 140 ms that cost 2.3 s | 1 of 2,500 | A restarted node's first report reached the new leader just before it became the controller, and the next came a second later. It now repeats quickly until the map has it. |
| A controller that could send but not hear took 3 s to fail over | 1 of 2,400 | It took the others for down, and its successor committed that. Nodes that have just returned accuse nobody for 2 s. Now a majority may, and the same seed takes 0.96 s. |

No seed showed a write applied twice.

## Wrong guesses

- **That a restart of 600 ms is a short fault.** Restarted voters outwait any election for a second. If a majority needs them, the outage is the restart plus 1.1 s, and
  that wait is needed for a right answer. With every fault of the calm a restart of one length, 600 ms failed 10 seeds of 105, 500 ms failed 4 of 300,
  and 400 ms none of 600. So the calm's restarts were cut to 400 ms. They are [back at 600](bugs/short-restarts-gave-errors.md).
- **That a cut ends when it heals.** Peers that are parted for 1.5 s dial anew, and a lost SYN costs a second. A cluster that cannot spare the node is then out for 2.5 s.
  With the shipping durations, cuts of 1 s failed no seed of 300, and cuts of 1.6 s failed 11 of 89. Overlapping dials would hide only the cuts between 1.5 s and the timeout, so we did not build them [until later](lost-dials.md).
  Seeds that shorten that time failed on cuts of under a second. We first kept every short fault below it, which left some seeds with faults of under 50 ms. Then only cuts were shortened, and now none is.

## Planted bugs

Each rule has one in `planted/bugs_once.go`. Seven were caught within 25 seeds. A reply dropped above the floor took 146, and a write in doubt that lands late took 835,
since its first sending must outlast its link. Only a long run searches for those. No seed is expected to catch `gone` without a lease: ids are lost only in a recovery, whose keys the checker skips.

## How late an answer may be

The checker once allowed a second past the timeout on real processes, which is past the 2 s that some clients wait. It allows 50 ms for the trip. P8's tenth goes only to a blocking pop, and to a call whose gateway had served nothing since it started, and so may have had no map. With no tenth for that, 8 seeds of 800 failed.
A busy machine is measured and not guessed at: the fault runner records each time that its own thread is kept waiting, and a call gets just those stalls more.
