# A dead voter gives up its vote

## The problem

Three nodes, one dead and another restarted, had no controller. A [restarted voter](restarted-voters.md) needs N − majority + 1 reports, and with an odd N that is one node more than a bare majority.
The rule is right: the restarted disk may have forgotten an entry that only the dead node also had. Five nodes with two dead were in the same state.

## The options

| Option | Verdict |
|---|---|
| Trust a disk that was marked at a clean stop | An old disk can have the mark too, and a crash leaves none. Not built. |
| Take the vote of any node that is down | The prototype. A node that is only cut off could have completed a majority on its return, and now cannot. |
| Take one dead voter's vote, when only a bare majority is up | Chosen. |

With one voter fewer the majority is the same, but every later entry is on all of the survivors. So the others' reports are enough for any one of them. Dead means that its address refuses connections.
A wrong guess costs no safety, since this is an ordinary [change of voters](changes-of-voters.md). The node gets its vote back as a new one would.
Its map may be the last one left. Empty voters at first asked only each other for theirs, and `baton recover` then waited for ever.

## The model

The [vote model](vote-model.md) now lets a leader of three remove either other voter, and add it again (`--changes`). With one bad disk at a time, no promise is broken.

| Terms | Entries | Restarts | States |
|--:|--:|--:|--:|
| 3 | 2 | 1 | 10,725,510 |
| 2 | 2 | 2 | 27,703,879 |

Two shortcuts break one. Doing without the leaver's report as soon as its removal is logged fails in 13 steps. Ignoring the later voters that a report shows gives a term two leaders in 20.

## When the dead one returns, and another is lost

C is dead and excused, A is then lost, and C returns. Two of three nodes are up, but only one of two voters. At first even `baton recover` refused.

**They cannot go on by themselves.** Suppose that B and C could. A is only cut off, and they commit a map. B then restarts beside A, on a disk from before that. A and B see just what they do after an ordinary restart with C dead, and go on too.
So with one bad disk, only one of the two cases can need no operator. A restart while a node is dead is the commoner, and the other always needed one, since C has restarted and lacks A's report.
The same goes for an excusal that B has only logged: A may have committed it.

| Option | Verdict |
|---|---|
| Have the operator start an empty node under A's name | What there was. It asks for a third machine while a majority is up. |
| Let a doubted election ask C | The library counts only the voters that it has applied. Not built. |
| The map remembers who is excused, and `recover` has the node with the best log start a line in which it votes | Chosen. |

A alone is half of the two voters, so it kept its permit, and served beside the recovered cluster. Permits now take half of the **electorate**, which is the voters and the excused one.
A map that is made afresh had the same fault, since it took its voters from the identity file. It now takes the electorate.

## Several old disks

A bare majority that came back on several old disks used to lack a report, and so waited. With disks from a time when a voter was excused, they vouched for each other and lost saved writes without a word.
They did so even with the excused node up and holding all that they had forgotten, since nobody asked it. At first we called that two bad disks, which the promises never covered, and had the simulator take its old disks from other times.
That was wrong: it had made a fault silent that the last release notices.

A and B on such disks hold the same bytes as after a power cut at that time, so no rule can wait in one case and go on in the other.

| Option | Verdict |
|---|---|
| Ask the excused node, and go on if it does not answer | Mends only the case in which it is up. Not built. |
| Spare the report unless every reporter has restarted | Not enough for five. Two on old disks and a third that had only been cut off would go on. Not built. |
| Spare it only on the word of reporters that are **sound**: not restarted, or level with their floor since | Chosen. |

So a bare majority restarts one node at a time. If two restart together they need as many reports as if nobody were excused, and the excused node's counts. That gives up surviving a crash of both survivors unaided, which the last release did not survive either.

The model's `--pairs` restarts two of three on old disks while the third is current. Plain rule 10 bears that (1,006,870 states). Excusing broke a promise in 26 steps, and now breaks none (4,805,174 states, with two terms and two entries).
In the simulator, with old disks from any time, seed 325 of `recovery` forked the maps. With the change, 1,500 seeds pass.

The scripted test then found a third voter that had the last map only as a subscriber, and not yet in its log. It was elected, and proposed commands on a base that its log never reached, for ever.
A voter with no leader now takes any committed map that its log lacks, and not only one with other voters.

## A second failure at that moment

We failed a second voter just as the excusal was proposed, with three nodes and five: paused, killed, restarted, wiped, isolated, cut from the other, and with its disk stalled. Each ran with the dead node back and not, and with excusing on and off.
Only one case was worse with it on: **the link between the two survivors is cut, and the dead node returns.** With its vote it would have completed a majority. Without, it waited for a change that only those two could commit, whether its excusal was committed or only logged.
In the others the restarted node lacks the second's report, so it could not have voted anyway.

| Option | Verdict |
|---|---|
| Let the leader withdraw an excusal that is not committed | Sound only for three voters, and no help a moment later. Not built. |
| Keep the dead node a voter, and have a report to it end the waiver | The consent must outlast the reporter's own old disk, which needs a second round and an order of boots. Not built. |
| The excused node carries a copy of each Raft message while it is up | Chosen. It is up and excused for a moment in every return, so the path is always in use. |

A carried message counts only if it is from the run of its sender that dialled last. So an earlier boot's acknowledgement cannot arrive after the leader has vouched, just as on a direct link.

## A voter that is only silent

A machine that is off, or a pod that is gone, refuses nothing. By the argument above, either a restart beside it or its return beside a second loss needs an operator, and we can only choose which.
In a flapping network the second is the likelier, since one node is cut off as another comes back. After a minute the first is, so the vote is taken then. The minute is a judgement, and was not measured.

## What is left

Each of these holds the same bytes, and hears the same, as a case that would lose writes. So they wait for the missing node or an operator.

- A restart before the change is committed, which for a silent node is after a minute.
- Several restarts together in a bare majority.
- A second loss before the excused node has its vote back.

Permits end when fewer than half the electorate has answered for 10 s, since the rest could be recovered as a cluster. That has no fix either.
