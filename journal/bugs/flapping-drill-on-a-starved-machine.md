# The flapping drill fails on a starved machine

**Found by** a reading of the tests' history (by a model).

**How it showed.** `TestGreyFailuresSettleAndStaySettled/flapping` freezes a node for 600 ms in every 1.5 s, and requires that roles stop changing within 5 s. That takes three failures in a row, the third at 3.3 s.

**What was tried.** On two cores shared with six busy loops it passed three times of three. With five nodes and the load held to 0.4 of a core by a quota, it failed twice of twice: once the last role changed at 5.4 s, and once no role changed at all.

**Cause.** Under a quota every node stalls, and the timeout follows the stalls, up to 950 ms. A freeze of 600 ms is then waited out, as the manual says, and each one that is not noticed puts the third failure 1.5 s later. Quota stalls also get healthy nodes accused. Neither run broke a promise about data.

The ceiling has since become 600 ms, but such a node still answers before its trial ends. That is the product's fault: under overload, a node that is frozen two fifths of the time kept its roles, or lost and regained them by chance.

**Fix.** A node counts its own freezes of at least the longest timeout. From the third in a row, each within 2 s of the last, it reports itself as slow, whatever its peers have noticed (`detect/freezes.go`). The drill is unchanged.

**Test.** `TestANodeThatKeepsFreezingLosesItsRolesUnderOverload`. The drill itself ran at the lowest priority on two cores, beside twelve busy loops and another drill. It failed 6 times of 8 before, and once in 8 after, when the last role changed at 5.3 s.

**Cost.** Such a node has no roles until it has run for about 3 s.
