# The flapping drill fails on a starved machine

**Found by** a reading of the tests' history (by a model).

**How it showed.** `TestGreyFailuresSettleAndStaySettled/flapping` freezes a node for 600 ms in every 1.5 s, and requires that roles stop changing within 5 s. That takes three failures in a row, the third at 3.3 s.

**What was tried.** On two cores shared with six busy loops it passed three times of three. With five nodes and the load held to 0.4 of a core by a quota, it failed twice of twice: once the last role changed at 5.4 s, and once no role changed at all.

**Cause.** Under a quota every node stalls, and the timeout follows the stalls, up to 950 ms. A freeze of 600 ms is then waited out, as the manual says, and each one that is not noticed puts the third failure 1.5 s later. Quota stalls also get healthy nodes accused. Neither run broke a promise about data.

**No change.** The drill needs cores of its own, which `scripts/test` gives it. Its timing and its limit stay as they are.
