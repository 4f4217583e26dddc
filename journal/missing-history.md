# A copy fetches missing history from any other

## The problem

At 679f921 a consumer could be told `trimmed` while the history was far inside its budget, and while two other nodes held it. There were four ways:

- A moved copy became a replica before it had the older history, and then the active because the old one stopped. Only replicas fetched, so it never did.
- A replaced disk did the same after a restart of all nodes, since the plan broke the tie in its favour.
- A replica believed an active that lacked history: if the active's trim point was no earlier than its own, it stopped looking.
- One damaged piece made a copy drop everything before it.

The simulator had seen all of this many times and said nothing, because its checker accepted any `trimmed`.

They have one cause. A copy had a single flag, `hasHistory`, and so could not tell "I gave this up" from "I do not have this yet".

## The options

Only the last was built. The others lost by reasoning.

| Option | Why not |
|---|---|
| Never let a copy without history be the active | It may be the only member left. Writes would wait minutes for history that most consumers do not need. |
| Serve the stream from a peer's disk | The consumer waits least. But the history stays on fewer disks, so fetching is needed as well, and the reader gains a second, remote kind of read. |
| Patch each of the four ways | Damage and refills would each have a protocol, and the next way would need a third. |
| **Any copy fetches what it lacks from any other, and streams wait** | A consumer waits for the whole gap, since it is filled from the newest end. |

## The choice

The essay in `partition/older.go` has the mechanism. Three things made it small.

**No epoch.** A request names a record by index and branch, and only one active ever wrote that branch. So the source needs no role, and neither does the copy that asks.
The old request was bound to an epoch and to the active, which is why an active could not make one.

**The log stays unbroken.** Pieces beyond a gap are kept in a second list, so nothing that reads the log had to learn about holes. A refilled copy is the case in which that list is empty.

**Nothing is stored.** After a restart a copy does not know where it had trimmed, so it asks its peers once, and takes whatever more they have. Storing the trim point
would save those questions, but would need a write for each trim of each copy.

A move also admits its new copy only once that has the history. Fetching from any copy is not enough there: with one copy, or when all three are moved, the nodes that
hold the history can all stop and leave the set. A move ends no later for it, since its end waited for the history already. Healing does not wait, as the partition is short of a copy.

## Figures

One partition, 140,000 writes of 10 KB, `--history-budget 8GiB --hold-history`, and a named consumer at change 1,000. Real processes on one busy 32-core machine, one run each.

| Then | Before | After |
|---|---|---|
| A move, and SIGTERM to the active once the new copy is a replica | `trimmed`; 32,088 of 139,000 changes came | All came, the first after 1.0 s. The copy became a replica after 56 s, not 9. |
| The active's disk is replaced, and all nodes are killed once it is a member | `trimmed`; 30,216 came | All came, the first after 10.2 s |

The 10 s are the price of fetching backwards. A recovery could prefer a copy that reaches the named consumers' positions, and spare them that. It now only puts a damaged copy last.

## What we got wrong on the way

- The first search ended only when every running node had refused. A node that is up in the map but cut off from this one would have kept it going for ever. One that fails to answer now counts as silent.
- A refusal can go stale: the node may fetch the history from the silent one, which is then removed. Those that refused are asked once more before anything is given up.
- We meant to wait for a silent node until it is `Away`. With three nodes and three copies it never is, so the wait has its own limit of a minute. It is skipped if a peer says that it trimmed the record, for otherwise every restart with a node down would hold up the consumers that really are too late.
- A mended piece leaves the damaged one in its file. Loading chose the first piece that covered a record, and would have chosen the damaged one again. It now takes the later.

## Donors

At first a copy asked only the nodes in the partition's entry and plan, and any other node removed its copy. We knew of one way to lose history so: a partition heals from one copy, which is drained and stops.
The simulator found a second, in seed 2174 at 0f65e4d. A moved copy won a recovery, and the old one was dropped a millisecond later for having restarted. The new copy then had nobody to ask, and
told its consumers `trimmed`. The rule that a move waits for history guarded only one of the ways out of a set.

| Option | Verdict |
|---|---|
| Keep the old member in the set until the history has come | A dead or slow member stops the writes, which is why it was dropped. |
| List it as pending | It would be filled, and a refill discards the very history. Letting it go would cost an epoch, which ends every stream. |
| Ask every node | A thousand questions for each copy after each restart, and the holder has removed its copy by then. |
| **The map remembers it beside the entry, as a donor** | Built. The others were only reasoned through. |

Whatever the reason for dropping a member, it becomes a donor unless all who stay have said in that epoch that they have nobody left to ask. So an ordinary failover names none, and costs no further map.
The same test releases donors. It could not be "no member lacks history": a copy stops waiting for a silent node after a minute, and the donor would then remove its copy on coming back, before it was asked.
