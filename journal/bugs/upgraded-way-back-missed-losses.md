# A way back that 70cda98 began missed Redis's losses

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Redis restarted from a dump of before the upgrade. The running way back stopped, but the next run exited with 0, and Redis lacked 1,000 of 2,000 keys.
And if any key was created during the upgrade, later evictions that a restart hid were never looked for.

**Cause.** Such a dump has no ledger, so the used name was taken on trust once more. And a Redis that only lagged was noted, for good, as one that had lacked keys from the start.

**Fix.** A run that finds its entry gone, where the next would be trusted, writes it back as lost. A way back that takes over compares keys before it goes on, as after a restart of Redis, and is never noted as partial.

**What remains.** If no way back is running when Redis goes back to such a dump, only missing keys show, and not old values. 70cda98 noticed neither. Having Redis save after the upgrade closes that window.

**Test.** This fix and its tests gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackNoticesEveryLossInRedis`.

**Cost.** One scan of the cluster at the upgrade. A way back whose Redis has always lacked some keys cannot be told from one that has lost them, so it stops there, and needs a snapshot.
