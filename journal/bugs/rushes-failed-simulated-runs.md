# Simulated runs failed under rushes and bundles

**Found by** the simulator, once its `transactions` family had clients that rush the same keys, and others that send long pipelines of bare commands. At e406ec6c, two of about a hundred seeds failed.

**Seed 17, `P8 answered`.** A node paused for a second where no copy was to spare, and two handovers followed. Transactions of rival homes on the same keys then took their turns, at 200 to 300 ms each even before the fault. Two got `UNAVAILABLE`, though a gateway should hide that pause. No answer was wrong.
They were among the oldest, and younger ones got through. That had [three causes](../rivals-and-faults.md).

**Seed 31, no verdict.** One group has 336 calls, 63 of them in doubt, and its partition's history has gaps. The search of the gaps runs out of time, so this run is neither passed nor shown wrong.
A first search in which a broken pipeline's writes take effect only as a prefix did not end in time either. [Scouts](../scouts.md) mended this, and the like runs below.

## More seeds, at cdf01da3

| Seeds | Rule | What is known |
|---|---|---|
| `queues` 9149; `sweeps` 9044, 9085 | `P8 answered` | Crossings got `UNAVAILABLE` under rushes, as in seed 17. |
| `transactions` 9096 | No verdict | The quick search stops at an `APPEND` whose client closed at 4.833 s. The lengths in later replies show that it ran after calls that were sent since, which is allowed but which that search rules out. The full search runs out of time. |
| `queues` 9116; `sweeps` 9131, 9178 | No verdict | As in seed 31. |
| `sweeps` 9125 | `P7 refused` | The checker was wrong, and is mended. See below. |

## `sweeps` 9125: the checker's fault (fixed)

One connection sent a `DEL` of `r` and `t` of one group at 1.774 s, and another at 3.949 s with an `MSET` of `t` behind it. All three got `UNKNOWN`, and its writes to that group between them were refused.
The last two ran as one bundle. One step of the stream drops `r` and sets `t`, and the final reads show both commands whole, in all four groups.

Of two equal writes in doubt in a row, the search tried the later only after the earlier (`check/doubts.go`). But the earlier `DEL` was in another run, so it could not share the `MSET`'s step.
The verdict said `P7` because the diagnosis lets refused calls in, and they part the two `DEL`s. Now the shortcut applies only if the later write is in no run, or in the earlier one's. What counts as a valid order is unchanged.

- At cdf01da3 the seed fails, and with only that change it passes. The 2,013 calls in the two traces are identical, and refused calls are still left out of the search.
- `TestABundleInDoubtRepeatsAnEarlierWrite` gave the same false `P7` before the change. It still gets `P7` if either the `DEL` or the `MSET` was refused.

The search now tries a few more orders. Whether that leaves more runs without a verdict was not measured.
