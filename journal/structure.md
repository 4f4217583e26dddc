# Dividing `session` and `Copy`, and what was kept for old programs

At 1b2439f8, `front/session` had 9,300 lines and its `session` 169 methods, and `partition.Copy` had 231. Nearly every feature and fix had to edit one of the two.

## The session

Each family of commands is now a package with a table of them, which sees its connection only through a few methods: `feed`, `transfer` and `hearing`. The executor, links, sweeps, the hub, the relay and the gateways inside a node have packages too.
About 3,900 lines are left, which read requests, route them, and decide how a refusal reaches a direct client.

## One connection type

| Option | Verdict |
|---|---|
| One loop for node and gateway, with the output too | Not built. A node's replies lie in one buffer behind gates, and count against its allowance. A gateway's come back in any order, and count against a budget that sheds clients. So their rules for corking and for unread replies differ on purpose, and one loop would have been a row of callbacks. |
| An embedded `conn.Conn` and one roster | Chosen. It has the socket and parser, the limits before a login, the idle rule, and four stages in place of three booleans on each side. |

## The copy's files

`replica/files` has what a copy knows of its snapshot, its pieces of segments and its missing history. Like `replica/log`, it has no lock, and knows nothing of roles, keys or consumers.
`Copy` keeps the steps that take its lock, and the taking and swapping in of a snapshot, which need a turn on the keys.

## Showing that a move changes nothing

The simulator is deterministic, so `baton-sim --trace` was compared before and after the two largest moves, with addresses in memory left out. For the connection type that was 25 seeds each of `cluster`, `gateway` and `messages`, or 637,000 lines. For the files it was 25 each of `cluster` and `recovery`. No line differed but the time taken.

That comparison missed one mistake, since it was built without the tag `invariants`. The shared roster took its lock to set its limit, and a node starts its forwarder under another lock of the same rank.

## Kept for old programs

| Code | Fate |
|---|---|
| `RESTORE` of the payloads that v0.1.0's `DUMP` gave | Deleted |
| Serving the `baton backup` of v0.1.0 and v0.2.0, when it would lack nothing | Deleted. One rule is left: the program must know the cluster's format level. |
| Opening formats 1 and 2 | Kept, since it opens stored data. |
| `--snapshots-only`, and mail that a session posts itself | Kept, since a cluster is at level 3 until its upgrade is finished. |
| [Whole strings](later-ops.md) for consumers that do not accept `overwrite` | Kept. We had taken it for support of old consumers, but today's `baton follow`, `CHANGES.CONSUME` and Go package accept no later op by default either. Without it, each sale on a seat map would roll those back to a snapshot of the partition. That is reasoned, and was not run. |

## Not done

A data type has no single home. Redis streams have their rows in `storage/timeline`, and mostly a file of their own in each package that deals with them, but 22 files name the type. 25 name the sorted set, where 33 did.
Most are in commands, or in encodings that differ for each type: the store's, Redis's payloads, change streams and key events.
