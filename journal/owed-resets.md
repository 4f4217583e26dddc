# What a sink is owed is stored with its position

A stored position is a claim about the sink: "it holds the partition up to here". Four things made that claim false, each with no error.

| Case | What happened | Now |
|---|---|---|
| A name is told `trimmed`, empties its sink and stops in mid-snapshot. The partition then moves to a copy with more history. | It resumed from its old position, with 3,713 of 20,001 keys and a lag of 0. | An `OPEN` that starts with a snapshot saves a reset before it is answered. |
| A name with `From: Now` is lost in a restore, and its first run fails before it delivers. | Storing its new start counted as a commit, and cleared the rollback. | That commit is `INITIAL`, and clears nothing. |
| A forced recovery's epoch is replaced before it writes its branch record. | No branch was marked lossy. | The map keeps each partition's last lossy epoch, and the first branch at or after it is marked. |
| Two processes of one name have different prefixes. | Each committed past the other's keys. | A name is bound to its first filter. |

Looking for relatives found two more. A trim pruned the lossy branch from the failover log before a name with no position came
back, so the mark now passes to the oldest branch that stays. And a position file had the first and fourth faults too: see
[follow-output.md](follow-output.md).

## Who stores the reset

Both ways were traced, and only the second was built.

- **The client asks,** with a new command, before it delivers the rollback. The checker's model of a name stays as it is. But every
  client in every language has to know to ask, and programs written from the earlier manual stay wrong.
- **The server does it,** in the step that decides on the snapshot. No client changes, since the next claim says `rewound`, which
  clients already handle. It costs one saved record for each snapshot.

The hard part of either is a commit of the old position that is still on its way when the reset is stored. It has the right token,
and would clear the reset before the sink had even seen the rollback. A new token for each reset would shut it out, but ends the
stream that was just opened. The trim point does it for nothing: a trimmed position lies before it, and a snapshot does not. So the
reset keeps the trim point in place of the position, and a commit below that changes nothing. The same number makes the name hold the
history that follows its snapshot.

Such a commit is answered `OK`. `NOPOSITION` was the first idea, and would have been more exact. But a client that stores position 0
right after opening a trimmed partition, as the first Go package did, takes that refusal as final.

## Where a name is bound

Binding in `CLAIM` was the first plan, and is wrong twice. A client written from the earlier manual gives its prefixes only to `OPEN`.
And two processes that start together claim different partitions, so each would bind its own share and neither would see a mismatch.
So `OPEN` binds and checks, for any client, and `BIND` lets every process ask the same partition before it takes a share.

The record holds an 8-byte digest, since a name may have 64 KiB of prefixes and each commit rewrites the record. The price is that a
refusal cannot list the prefixes that it wanted. The new flags use the top byte of the token, which was always 0, so records of
format 1 need no conversion. Their names are bound at their next use.

## The checker

Its model of a name had one position and no resets. It now requires `rewound` after a snapshot that no commit followed. A reply to
`OPEN ... START` does not show whether a snapshot comes, and a failed `OPEN` may have stored a reset, so after those it allows both.
Its fake cluster has the old behaviour as a bug to catch, `reset forgotten`.
