# A map that may be out of date starts a new line

Voters that vote without their reports, at an operator's command or because too many have empty disks, may elect a leader whose log lacks committed entries.
Everything that is numbered from the map is then in doubt: Raft indexes, the maps' indexes, epochs and node ids. A node that is away may hold higher ones.

Such a leader appends nothing. It makes the first map of a new **line** (`partmap.Map.Renewed`), and that replaces the log of every node that hears of it (`consensus/lines.go`).

- The numbers leap. So all that compares them, in nodes, gateways and consumers, prefers the new line without knowing that there are lines.
- The leap also goes by the time of day. A fixed step would give two recoveries from the same old disk the same numbers.
- Raft messages carry their line, and pass only within one. A higher term alone would not do: enough returning voters could elect a leader in a still higher one.
- Every member becomes a placeholder, so every partition waits for a forced recovery, which compares all copies on all nodes.

## Options that were only reasoned through

| Design | Why not |
|---|---|
| An id in the handshake, and a node with an old one refuses to start | The operator would have to wipe it, and gateways would still prefer its map. |
| Each node that is told to vote starts the line itself | They would start different ones, and not from the best log. |
| Let partitions with two sound members recover by themselves | By an old map, those may be two former members. They would win over a better copy, and nobody would be asked. |

## In the simulator

The family `recovery` takes a minority of the voters away, and gives others old disks, empty disks or no Raft files. An operator forces votes and partitions amid further faults, and the missing nodes return. It requires that:

- the maps never fork within a line, and every later line outnumbers the earlier ones. One that has forgotten its predecessor need only start higher by the seconds between them, as below. The check lacked that exception until a partition took 28 epochs in 24 s;
- a forced partition starts from the best copy on any node that is up;
- a saved write is given up only if every member that still had it is down at that moment;
- once all serves again, no new line or forced recovery is needed, whoever returns, and the checker's rules hold for all that follows.

It found [six bugs](bugs/forced-votes-in-the-simulator.md). It also showed a copy from an old disk bringing back a write that had been abandoned, and so refused. Nothing is left to tell that from a saved one, so in this family alone the checker allows it: only in that partition, and among the changes that a later branch had abandoned.

## Costs and limits

After a forced vote all partitions stop until the operator's second answer, and all count as having lost writes, also those that lost none.
Epochs grow to the number of seconds since 2026, and node ids by 4,096. If two recoveries start from the same old map, the second outnumbers the first only if the clock is right,
and the first line had fewer epochs in any one partition than seconds passed between them. Where the epochs fall short, [they skip ahead later](bugs/line-from-two-lines-behind.md).
A node that joined after the recovered map counts as removed, whatever copies it has, and keeps its folder.
If no voter that is up has a Raft file, the line starts from [a made-up map](bugs/no-map-left.md).
