# Shortening CI

A whole run took 27 to 38 minutes on 32 cores, mostly to build the same things again. No check was to be dropped, and no fault test was to get other limits, timing, load or seeds.

| Waste | Change |
|---|---|
| Each planted bug compiled the server, at 38 to 46 processor seconds. | Bugs that change only functions' bodies share one build, and a variable turns one on. Each catch is controlled by the build that it came from. |
| A search ran a seed on every core, though most bugs fall to the first few. | It starts with two at a time, and widens fourfold. |
| Each of over 500 end-to-end jobs linked the program, at 5 processor seconds. | It is built once. |
| Known issues ran after everything else, and their Go tests for a second time. | They share the lanes, and the Go tests' outcomes are taken from their first run. |
| The gateway's and the simulator's tests were one job each, on four cores. | They need no quiet cores, so they run beside the linter, one process for each test. |
| The planted bugs' controls began only after the last search, and at most 17 bugs were tried at once, so most cores stood idle for six minutes. | Each catch is controlled at once, and there is a bug for each core. |

The last change took the planted bugs from 1,092 s to about 460, and a whole run from 34 minutes to 26. The others were not timed apart.

**Wrong guess.** Eight shards of about 60 gateway tests each seemed enough. Tests that share one race detector slow each other, since it clears shadow memory for the whole process: one test took 39 s alone, and had not ended after 8 minutes in its shard.

**A hole that a second reader found.** A suite that panicked at its start listed no tests, so the run passed. The lists are now made where a failure ends the run.

**Not tried.** More lanes, or folders in memory, since both change a fault test's timing.
