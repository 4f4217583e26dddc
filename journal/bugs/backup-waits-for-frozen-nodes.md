# A backup waited for ever if every node stopped answering

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With all nodes stopped by SIGSTOP, a backup was still waiting after 75 s.

**Cause.** A step was given up only when a status said that its node was down, and the last good status was kept for ever.

**Fix.** The work is given up once neither a status nor any data has come for 30 s. A restore shares that code.

**Test.** `TestAJobIsGivenUpWhenEveryNodeFallsSilent`.

**Cost.** None.
