# Two simulated runs fail under rushes and bundles (open)

**Found by** the simulator, once its `transactions` family had clients that rush the same keys, and others that send long pipelines of bare commands. At e406ec6c, two of about a hundred seeds failed.

**Seed 17, `P8 answered`.** A node paused for a second where no copy was to spare, and two handovers followed. Transactions of rival homes on the same keys then took their turns, at 200 to 300 ms each even before the fault. Two got `UNAVAILABLE`, though a gateway should hide that pause. No answer was wrong.
They were among the oldest, and younger ones got through. A transaction gets its age at its home, so one that is sent again probably starts at the back. That was not confirmed. To try: let the gateway send how long it has waited.

**Seed 31, no verdict.** One group has 336 calls, 63 of them in doubt, and its partition's history has gaps. The search of the gaps runs out of time, so this run is neither passed nor shown wrong.
A first search in which a broken pipeline's writes take effect only as a prefix did not end in time either.

## More seeds, at cdf01da3

| Seeds | Rule | What is known |
|---|---|---|
| `queues` 9149; `sweeps` 9044, 9085 | `P8 answered` | Crossings got `UNAVAILABLE` under rushes, as in seed 17. Not traced. |
| `transactions` 9096 | No verdict | The quick search stops at an `APPEND` whose client closed at 4.833 s. The lengths in later replies show that it ran after calls that were sent since, which is allowed but which that search rules out. The full search runs out of time. |
| `queues` 9116; `sweeps` 9131, 9178 | No verdict | Not traced. |
| `sweeps` 9125 | `P7 refused` | The call that does not fit is the `MSET` of a bundle with a `DEL` of the same key. Both got `UNKNOWN`, so they may run. No reply in the trace has a value of a refused rusher's or bundler's call. The checker is suspected of not matching a bundle in doubt, but that is not shown. |
