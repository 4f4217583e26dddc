# A partition's time is saved

After a stop of all its members, a partition's time was worked out from the wall clocks and the newest record. Each fix of that guess had left another case:

| Case, in the simulator | Effect |
|---|---|
| The active's clock had drifted from the others' | A hold ended early, by over 250 ms. |
| The wall clocks were set back during the stop, after 30 s with no record | Keys lived 31 s longer. |
| They were set back by 0.9 s just before it | Keys lived 0.9 s longer. |
| With no stop: a node became active before its first heartbeat, and its last record had come 2 s late | Keys lived as much longer. |

In each the missing fact had been known, and was not kept.

## Options

| Design | Result |
|---|---|
| Each active logs an empty record four times a second | Not built. An idle cluster would write 4,096 records a second into consumers' history. |
| Each node saves each partition's distance from its own clock | Begun, and dropped. A save would lock every copy, and an epoch that opens after it makes it wrong. |
| A new active asks its members for the time | Not built. The branch record would wait a round trip at every failover, and after a stop of all they know no more than it does. |
| **Each node saves what it knows of each peer's clock, and a branch record names its active** | Built. |

A failover already went on from the predecessor's clock, as heartbeats had shown it. Now a restart has the same readings, and takes the same path. A save grows with the peers, not with the partitions.
It goes to two small files that are overwritten in turn, and not to the journal, whose last room on a full disk is needed for deletes.

For the fourth case, the message with which an active starts a follower carries its clock. That answers a message of the follower's, so every member has a reading with a known round trip before it has any record.

## Wrong guesses

The first two fell to reasoning, and the third to the simulator.

- **That the latest saved time of any node has surely passed.** A fast node that was cut off would pull all the others forward. The median is used.
- **That a saved distance from the wall clock can always be believed.** A node that was down while the clocks were corrected has an old one, which would end holds early.
  It counts only under the same skew, less what the clock can have slewed between the save and the newest record.
- **That a node's old clock was always between its peers'.** That bound is what keeps one wall clock that was set during the stop from mattering. But with few copies a node may take its new time from nodes that it never heard before, and
  two seeds with drift ended a hold early. It was then allowed a second more in the safe direction, which only moved the fault. [Stopwatches](#the-length-of-a-stop) replaced the bound.

## The length of a stop

A node's wall clock cannot be believed alone, since it may have been set during the stop. It was checked against the others' steady clocks, which confuses two things: how long the stop was, and how far the clocks had drifted before it.
With one copy and a minute at rates 4.8% apart, a restart took 1.9 s off a key's life or added 2.1 to 2.9 s.

| Option | Result |
|---|---|
| Every node exchanges heartbeats with two more | Not built. It changes who accuses whom, and fails when those two are down. |
| One stopwatch for the cluster, which each controller takes over | Not built. A controller whose own reading was old would make it jump. |
| The controller's steady clock as the reference | Not built. It jumps when the node falls into step. |
| **Each run's own host clock is a stopwatch, and all nodes read the controller's** | Built. |

A node saves what each stopwatch showed, and each other node says what they show now. The difference is that node's measure of the stop, with no steady clock in it. The median counts, so one wall clock that was set changes nothing.
It costs one small message each way a second, for each node. The same runs now stay within 20 ms early and 250 ms late, also with the node's wall clock set by an hour either way.

## A machine that stays up

The proof that nothing can measure a stop assumed that the machines stop too. But an operator who corrects the clocks is likely to stop only the programs. Setting them forward by a minute then took a minute off every hold.

A save now has the kernel's time since boot, with the boot's id and the offsets of the process's time namespace. If those are the same at the next start, the difference is the stop. Without the offsets, a new container's shifted clock would pass for a long stop.
In the simulator, steps of a minute, 0.9 s either way and an hour back now change a life no more than a failover does, on one node or three. All 24 runs failed before.

The price is a virtual machine that is paused with its clock stopped while the programs are stopped. Its wall clock used to count that pause, and now keys live longer by it, as they do if the programs run. The two cases look the same, and this answer ends no hold early.

## What cannot be known

Each proof gives two runs that every node sees alike, and in which the right answers differ. The server takes the answer that ends no hold early, except that it believes clocks that were all set forward during a stop. Otherwise no stop could count.

- **A stop during which all machines restarted, and their wall clocks were set.** [That entry](clocks.md#what-cannot-be-known) has the two directions.
- **A pause that stops every clock.** In run A all machines pause for a minute, and their wall clocks are put right as they wake. In run B nothing pauses, and all wall clocks are set forward by a minute at that moment.
  Every reading and message is the same. A hold with 30 s left must be gone in A, and must stay in B.
- **Drift that nobody saw.** A node with a partition's only copy is cut off, gives a key 60 s, and at once stops. In run A the cut lasted 7 s, its clock gained 0.3 s, and the stop lasted 5 s. In run B the cut lasted 7.3 s, its clock was right, the stop lasted 4.7 s, and its wall clock was set forward by 0.3 s meanwhile.
  Its files and its clocks are the same in both, and the others saw 12 s of silence in both. The key has 55 s left in A and 55.3 s in B. By rates alone, this is at most 5% of the time that the node served unseen.

A pause of the active alone was once on this list, though its peers' clocks show it. It has [its own entry](short-pauses.md).

`TestKnownIssueAPauseThatStopsEveryClockLengthensLives` and `TestKnownIssueDriftThatNoNodeHasSeenIsLostAtARestart` show the last two, and fail if a life is shortened or grows by more.

## Cost

While any key has a deadline, each node syncs one small file four or five times a second. With none it writes only when clocks move apart. A branch record is up to 28 bytes longer.
A partition that has recovered starts about 25 ms behind, which covers drift between the last save and the stop.

The on-sale's throughput did not change. With the `versus` command of [roll calls](roll-calls.md#what-it-costs), three runs each gave 471,000 operations a second before (399 to 493) and after (452 to 486).
Through a gateway they gave 316,000 (287 to 347) and 313,000 (313 to 329). An idle node took 2.2 to 3.0% of a core before, and 2.5 to 3.5% after.
