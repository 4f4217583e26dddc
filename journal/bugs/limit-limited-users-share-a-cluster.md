# Limited users share a cluster

**Found by** a reading of the manual (by a model).

**How it shows.** One counted another's key in `DBSIZE`, found its script by the hash, and got its message refused by subscribing to 4,000 patterns.

**Why it stays.** These were reasoned through, and not built.

| Shared | Why |
|---|---|
| `DBSIZE` | Keys are in no order, so a count by prefix reads them all. Any user has the total from the status anyway. |
| Scripts | A hash shows no source, and a script runs within its caller's limits. Programs may load scripts as one user and run them as another. |
| Memory and time | Users' prefixes may overlap, so a key has no owner to charge. Shares would need settings that say how large each is. |
| Patterns | A message must be matched against every pattern, or a subscriber could miss it. [That work is bounded](patterns-stall-publish.md), and now [falls on those who may hear the message](patterns-stalled-other-users.md), unless users subscribe straight to one node. |

**Test.** `e2e/known/access/limited_users_share_a_cluster.py` is expected to fail.
