# Limited users share a cluster

**Found by** a reading of the manual (by a model).

**How it shows.** One user stored 58 MiB on a node with a limit of 64, and another's first write got `OOM`. A user with no keys read from the status that the others had seven.
[`DBSIZE` and `INFO`](dbsize-counted-other-users-keys.md), [scripts](limited-users-shared-scripts.md) and most of [the cost of patterns](patterns-stalled-other-users.md) have been fixed.

**Memory: two attempts.** [A patch](../patches/shares-of-memory.patch) charges each user with the bytes that its writes add on a node, and has two rules that need no setting. These are the MiB of values that each user could store under a limit of 64, from one run each on real processes.

| Rule | `a` alone | Then `b` | `a` again, after another user has flushed all | `a` again, at each later restart |
|---|--:|--:|--:|--:|
| None | 57.1 | 0 | 57.4 | 0 |
| A user must leave as much as it has taken | 28.4 | 14.3 | 14.3 | half of what is left |
| One that has taken under 1 MiB may pass the limit | 57.3 | 0.9 | 56.9 | 0.9 |

Both pass the known case, and neither was kept. The first refuses a cluster's only application at half of its memory, which v0.4.0 serves. The second takes a node past `memory-limit`, further at each restart, and `b` is refused all the same a megabyte later.
Charges by prefix, stored with the data, would mend the last two columns, but not the first two. A node cannot know that `b` will come. It must refuse `a` while there is room, pass the limit, or evict. Only the operator can say how much to keep back, and [a database's limit](../../docs/databases.md#memory-limits) already does that: with one, the case holds.

[Totals](totals-counted-other-users-keys.md) have been fixed too.

**Test.** `e2e/known/access/limited_users_share_a_cluster.py` is expected to fail.
