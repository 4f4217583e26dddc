# The simulator can demand an orphan of changes that were kept

**Found by** a second reader of the checks (a model). It is still open.

**How it shows.** On a trial build, `recovery` seed 16 waited for a node to set aside changes 1 to 17.

**Cause.** The check is wrong. That node's log ended at record 24, and the kept log's oldest branch began at record 25, as its successor. The first branch had been pruned before the simulator looked, so `parents.complete` could not join the two.

**Tried.** Nothing. The seed passes on today's schedule. The simulator should learn each branch's parent when it opens.
