# Renaming a key that no record can hold

A rename was logged as a `put` of the whole value and a `delete`. So a sorted set of a million UUIDs could not be renamed into place, and Bull could not resume a paused queue of that many.
In memory it was cheap already, since the new key shares the old one's trees. These options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Log the value over many records | A crash or a consumer could see half of it, and every copy would rebuild what it has. |
| Always log the two names | Every existing consumer would need a snapshot at each small rename. |
| Work the value out for consumers, as for [an overwrite](later-ops.md) | It may have changed or gone since, and no reply can hold it. |
| One change that both removes the old key and makes the new | Watches, blocked pops, prefixes, key events, layers and backups all take a change to have one key. |
| A change that gives the new key the old one's value, and then a plain `delete` | Chosen, for when a `put` would take the record past 30 MiB. |

With two changes, all that looks only at a change's key was right as it stood. A backup loads the old key because the `delete` touches it, and a consumer of only the old name gets only that.
A consumer of only the new name never had the value, so it gets a snapshot even if it accepts the op. That also keeps the old name from a user who may not see it.

The choice is made from the estimate of the value's size, which takes constant time, and only then from the exact size, which may walk a trimmed list. So a rename by name always runs on its worker,
and costs a script no more steps than a `DEL`. An estimate that is too high costs consumers a snapshot, but is never wrong.

## What we got wrong

We took it that the way back to Redis would follow the snapshot, as other consumers do. It ends at any rollback, so one large rename would have cost an operator the way back. A test showed that.
It now accepts the op and copies the new key, as it does one that has expired in Redis. A `RENAME` in Redis would be quicker and have no limit of 512 MiB, but the two names may be under different markers there.
