# Two tests failed on an overloaded machine

**Found by** a run of CI that shared its cores and its disk with other clusters.

**How it showed.** In `TestNoClientResendsInAnOutage`, six clients got answers from a node that had just been frozen.
In `TestNoApplicationNoticesAFault`, the last seven of 19 applications "were never answered".

**Cause.** Both were in the harness. `kill` returns before `SIGSTOP` has taken effect. And the applications were stopped and checked one at a time, under the others' load, within one deadline of 30 s.

**Fix.** A freeze waits until no thread of the process can run. The applications are stopped side by side, within the same 30 s.

**Test.** `TestAFreezeHasTakenEffectWhenItReturns`.
