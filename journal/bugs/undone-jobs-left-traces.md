# A job that was undone and run again left traces

**Found by** an independent review of the design (a model), at 4f054195.

**How it showed.**

- After thirty reads, a cache's mean `OBJECT FREQ` was 9.4 for values of 20,000 bytes and 7.7 for 100. So `allkeys-lfu` kept its dearest keys too long.
- Ten runs of a script that was refused a key, and then published, counted twenty in `ACL LOG`.

**Cause.** A job may be tried as a glance, by the short way and by the general way. Undoing it took back only its changes. Uses and audit notes took effect as they happened, and so did the general way's counts of hits.

**Fix.** A run gathers those, and only the last applies them. The time of a use is still noted at once, since doing that twice is harmless.

The short way also rested on three relations that nothing checked. One is now a constant that would not compile, and test builds assert the other two.

**Tests.** `TestACommandCountsAsOneUseHoweverItRuns` and `TestARefusalInAScriptIsNotedOnceHoweverItRuns`.

**Cost.** Under `allkeys-lfu`, a command that is no glance looks its keys up once more. A script or transaction counts as one use of each key, where Redis counts each command. Past about a thousand lookups in one job, only their times are noted.
