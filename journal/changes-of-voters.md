# Changes of voters and bad disks

## The problem

One seed of `votes` in 72,000, 318407, ended with a voter that rejected its leader for ever. It held three committed entries that no one else had. They were empty, and the
first reading was that the run had strayed past one bad disk at a time, and that only a cluster of over 101 nodes could meet it. Both were wrong. It was a hole in safety, with one bad disk, in any cluster that adds or removes a node.

The library goes by the voters that a node has *applied*. A node that has logged a change, but not heard of its commit, is elected by the former voters and commits its first entry with them.
Plain Raft allows that, because majorities of the two sets always meet. But they may meet in just one node. If that one has lost its disk, it must learn what it forgot from reports, and it asked only the new set.

| Change | The former voters elect and commit | 3 loses its disk, and is content with |
|---|---|---|
| {1, 2, 3, 4, 5} removes 5 | 1, 3 and 5 | 2 and 4 |
| {1, 2, 3} adds 4 | 2 and 3 | 1 and 4 |

That the entry is empty is no comfort. Its holder acknowledges that index to the next leader, so a real map can be committed on too few disks. And 3 also forgets its vote, so a term can have two leaders.

It takes an odd number of former voters. With an even number, each of their majorities is a majority of the new set too.

## The options

| Option | Verdict |
|---|---|
| Let a node drop committed entries if they are empty | Cures the seed, and leaves two leaders in a term. |
| Apply a change when it is logged, as in the Raft thesis | The cleanest rule, but against the library: it must be undone when the log is cut, and a snapshot would name voters that its map lacks. |
| Ask the former voters too, until the next map is committed | Right for an addition. A removed node exits, or was dead already, so a restart in that window would wait for it for ever. |
| Count nothing from a voter whose removal is logged | Right for a removal. An addition cannot be treated so, for the library sends nothing to a node that it does not count. |

We took the last two, each where it works, and built neither of the others. A removal now needs a majority of the new set from the start, as it would a moment later anyway. The leaving node is
not sent the entry, so it learns of its removal from another node's map, about a failure timeout later.
At first it still got heartbeats. Its answers then kept in office a leader that could commit nothing, and nodes that had moved waited for ever for that leader to find them down.

The rule for additions was half there. It lapsed as soon as any report showed a later map in its *log*, though that map might never be committed. It now lapses only once one is applied.

## Searching for it

The failure takes a leader that is cut off before it tells of a commit, a successor under the former voters, and a disk lost just then. The family `membership` aims its faults at those moments.
It also loses disks just after a removal, which `votes` never did because the promises excused it. Both families now check that an index is committed in one term only, since an empty entry makes no map to compare.

| Code | Failing seeds of `membership` |
|---|---|
| Before the fix | 37 of 1,500, one with two leaders in a term |
| A leaving voter counts | 24 of 1,000 |
| The former voters are never asked | 6 of 4,000 |
| Fixed | 0 of 50,000 |

## What we learned

An assumption in the promises had been hiding the bug: "removing a voter counts as the one bad disk". The generator kept to it, so the search seldom came near. It is no longer needed for safety.
