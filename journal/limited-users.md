# A user's limits are checked where its rights are

Several applications share a cluster, and any of them could read or delete the others' keys. The wish was for users who may only read, or may reach only some
prefixes or databases. The difficulty is the number of ways to a key.

## Where to check

- **In the store, at each lookup.** Nothing could slip past. But a command that is refused at its second key has already changed its first, and every lookup of every user would pay. Not built.
- **In each handler.** There were about 200, with more being written that day. Not built.
- **In the one function that checks rights,** with the keys that the command's row in the table names. Connections, queued commands, scripts and links all called it already. We chose this.

Its signature changed on purpose, so that a caller who passes no arguments does not compile. A user with no limits pays one comparison with nil.
What remains is whatever shows keys that were not named: sweeps, streams and key events. A sweep is refused unless it is known to filter.

## What we got wrong

- **We first narrowed a stream silently** (624eab8), so that `baton follow` would work for a limited user with no flags. The first test failed in the consumer package, which checks that an unfiltered stream
  skips no sequence. It was right to: a consumer that believes it has every key, and has not, builds a wrong index. The request is now refused, with the prefixes that it may ask for.
- **A scan's step can run on another node,** if the partition has moved. That node is asked as a peer, which sees everything, so the filter has to be applied to its reply too.
- **`BATON SWEEP` names a partition,** and the check went by the connection's database. The test found that a user could select its own database and list another's keys. Limited users are now refused that command.
- **A right that was gained never reached a gateway.** Its links log in once and last for days, and a reload only closed connections that had lost something. Open connections now take on the gain.

## Smaller choices

Whoever can claim a consumer's name can move it past changes that it never got. Treating the name as a key would let two users with one prefix do that to each other, so a limited user's names start with its own.

`DBSIZE` counts all keys, since the status shows any user that number, and counting a prefix would take a scan. `RANDOMKEY` is refused, since finding one of a few keys would too.
An administrator can have no limits, because a backup would get round them.
