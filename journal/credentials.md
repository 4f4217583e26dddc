# Credentials are one set

Passwords, users, the secret and certificates were each read, remembered and checked alone. Every hole that was found lay between two of them.

| What happened | Because |
|---|---|
| A node without a password joined a loopback cluster that had one, and served its keys to anyone. | Peers proved only the secret, which was empty. |
| A password that `--users-file` had replaced still logged in. | The folder remembered each setting by itself. |
| Without `settings.json`, a used folder came up open. | Only that file knew of the password. |
| Over 1,000 guesses were judged in 10 s. | All names shared one bounded table, which 17,000 invented names flushed. |

Now one value holds them all. It is built and checked in one place, at a start or a reload, and swapped with one pointer. The options below were weighed by cases, not timed.

## Who may be a peer

| Option | Verdict |
|---|---|
| Demand a secret wherever there is a password | Simple, but it breaks the documented password-only cluster on loopback, and a node with the secret and no password still gets in. |
| Have peers compare a digest of all their users | Any edit would split the cluster until the last node had it. |
| **Derive what a node proves from its whole set** | Chosen. An open node proves another form of the secret. Without a secret, administrators' passwords stand in, and one in common is enough. |

The handshake carries a proof under each of a node's secrets, and needs one match. So a rotation has two steps, add and remove, and the order of the lines means nothing.
A reload that keeps none of the present secrets is refused: open links would hide the mistake until the next failover needed a new one.

## A second password

It has a line of its own in the users file. A fourth word was rejected: `shop data pw #old` would have made `#old` a password.
Removing a password closes no connection, as in Redis, or every rotation would end in a storm of reconnects. Losing a right does close it, since its streams and queued commands were admitted under that right.

## What the folder remembers

Logins given anew replace all remembered ones. Merging is friendlier when someone restarts with only one of two, but then no ordinary restart ever revokes anything.
The first checksum of `settings.json` covered the whole file, and so broke the documented way to forget a setting, which is to delete its line. Each entry now has its own.

## The limit on guesses

Evicting the least guilty source first does not help: a guesser fills the table with guiltier ones, and its real target is then never recorded.
One limit for a whole address lets a single bad client lock out all behind the same NAT or gateway. So each real user has its own table, and unknown names share one.
