# Floors: the voters remember how far each partition has saved

## The problem

Of seven nodes, a partition's three stopped, and two started on images that were 10 s old. It served without 10 s of saved writes, and asked nobody, in three runs of three. The controller had been up throughout.
We had [proved that this could not be fixed](bugs/limit-two-old-disks.md), since no write touches the map. But that need hold only for the last few seconds. Three more losses had the same root, that nothing outside a set knew what it had saved:

- The third disk, if it came back very late, could not tell that its writes had been lost, and erased them.
- A restore [loaded a partition anew](bugs/restore-run-again-erased-a-sound-copy.md) that had already served.
- A forced recovery from an old image [brought back a refused write](bugs/limit-recovery-revives-a-refused-write.md).

## The choice

A floor is a saved record, as an epoch and an index. Every member had synced it, so a disk that has only lost power is never below it, and no new outage follows. A recovery takes no copy below it.
A forced recovery ends it by its epoch alone, so a late report from a deposed active cannot bring it back. A restore starts with a new Raft log, and so with none.

| Question | Options | Choice |
|---|---|---|
| Where they live | In the map, or beside it | Beside it. Each new map goes to every node, wakes every gateway, gives every copy a second of whole rounds of ticks, and keeps a paused clock from being mended. An entry of floors is applied by the voters, and makes no map. |
| How they reach the controller | In reports, in a message of their own, or with the totals | With the totals, whose rounds already go through the voters. A changed report costs a decision, which at 1,000 nodes would be 200 more a second. A message of their own would need its own relay and resends. |
| Which are sent | Those that moved, or all | All, at about 11 bytes each. So nothing is owed after a lost round or a new controller. Only those that moved are logged. |
| How often they are logged | Every 5 s, or by a budget | Each second, or 25 ms for each voter, with at most 200,000 floors over all voters. With 101 voters that is 1,980 floors, about 22 KB, each 2.5 s. 16,384 busy partitions then take 21 s to go round. |
| Refused writes | Every branch's start, or only changes of active | The last four changes of active. An active that keeps its role abandons nothing. The kept copy is cut before the first that it has missed, or at its saved point if that one may be forgotten. |

These figures are worked out, and not measured on machines. In the simulator an idle cluster logs nothing, and a busy one an entry a second (`TestFloorsCostAnIdleClusterNothingAndABusyOneNoMaps`).
An active notes its saved point at its tick, so a write does nothing more. Each voter makes one more small sync a second.

A restore cannot wait for a round, so while it is unfinished each node reports its newly opened partitions at once. A voter with a full disk has 8 MiB left for its Raft log, which floors could use up in minutes. While one is starved they are logged once a minute.

## A wrong guess

We knew that a voter can take a map from its upstream in place of the entries before it, and would then lack their floors. We took that for rare, and harmless. The new family `floors` failed 2 of its first 16 seeds for it.
The nodes with the old disks are voters too, and are just those that catch up in that way. One later became the controller, knew no floor, and restarted the partition from its own old disk. Floors now go with every map that a voter is sent.

## What is left

[The limits](../docs/limits.md#old-disks) have it. For the last seconds' writes the old proof holds. To close that, a write would have to wait for the voters, which is one more copy.
A forced recovery can still go on from an old disk, since that is what the operator asks for.
