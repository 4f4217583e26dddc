# Pauses that stop a clock, and cause no failover

Four pauses of 150 ms that stopped the active's clock added 444 ms to a key's life, and each further one added more. Slewing took that back at only 1%.

The peers' heartbeats show the pause. But the workers wake when the agent does, and may give a deadline by the old time first. A clock that then jumps ends that hold early.

## Options

| Design | Result |
|---|---|
| Jump by the whole pause | A hold that was given at waking ended 41 to 43 ms early after a pause of 45 ms. It is now a planted bug. |
| Watch the wall clock for a step | Not built. It would pass in the simulator, but a real one is put right only some time after the machine wakes. |
| Jump, and log later deadlines for the keys in doubt | Not built. Consumers would get changes that no client made, and the log does not say which deadlines were dates. |
| Replicas hold the frames of an active whose heartbeat is late, and fail it over if its clock stood still | Not built. Every late heartbeat would delay writes, and shorter pauses would still add up. |
| **Jump by as much as is safe for every key** | Built. |

If no command has read the clock since before the pause, all of it is safe. Otherwise the clock stays behind, and each new life gets that much more, as a **margin**.
At the next pause a jump by the margin is safe: older keys have lived through that pause, and newer ones have the margin. It is at most 250 ms, and shrinks as the clock slews.
The length is the median of what the nodes show, so one whose clock leaps changes nothing. That takes two peers.

| In the simulator | Gained before | After |
|---|--:|--:|
| Four pauses of 150 ms, the first just after a read. One causes a failover. | 444 ms | 147 to 151 ms |
| Twelve of 45 ms, with a hold given at each waking | 269 ms, where the test stops | 37 ms at most |

## Wrong guesses

- That the heartbeats which wait in the socket give the length. They fall short by up to a period, so the node asks for one more at once.
- That any reading of the clock must count as a use. Status and the simulator's own checks then kept an idle node from ever jumping, and two actives in turn added 150 ms each.
- That a lender could add its margin to the time that it tells a transaction's home. A key that was renamed away would then lose it. Adding it to the deadlines that come back would add it again at every loan. So the clock does not jump past such a transaction.

## What is left

A node that runs commands around its pauses stays behind by the longest, until it has slewed. A successor counts on from there, and has no margin.
Pauses of under 10 ms, and a few milliseconds of each longer one, cannot be told from a slow clock. Nor is a pause made up for if the node gets a map, opens an epoch or takes part in a transaction across partitions within a heartbeat of it.

With replicas, that one pause could be known, but only by the two designs above that change or hold up writes. It is bounded by the time to notice a failure.

**With one copy it cannot be known.** The node is cut off, which it must serve through. In run A it gives a key 60 s, and then pauses for 5 s. In run B it pauses first, and the command comes as it wakes.
Its clocks show the same at every step, if its wall clock is put right only later, and the others hear the same silence. Afterwards the key has 55 s left in A, and 60 s in B.
A second reader checked this proof. It needs the cut, and a client that sends no time of its own, as no stock client does.

## Cost

Each turn of a connection reads one more word, and one turn in each heartbeat writes a shared one. A pause costs four heartbeats with each peer. Neither was timed.
For up to 25 s after a pause, new keys live longer by the margin, and `PTTL` says so.
