# A committed transaction waited for a long script, and ended in doubt

**Found by** the work on [long scripts](../long-scripts.md).

**How it showed.** A script of 3 s began on a partition that had lent a key to another long script. That one committed, and got `UNKNOWN` with no fault.

**Cause.** A script lets only young loans end before it begins. The return of an older one then waited for the whole script.

**Fix.** A return that has waited for 0.4 s has the script undone and run again, as a role change does. No loan is made while a script runs, so that happens only for loans from before it.

**Test.** `TestALongScriptMakesWayForACommittedTransaction`.

**Cost.** The script's work so far is lost.
