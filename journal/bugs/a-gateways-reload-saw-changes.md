# A gateway's reload warned of changes that nobody had made

Found while testing a rotation of passwords. Each SIGHUP logged that `buffer-limit` and `max-connections` "change only at the next start".

The defaults that fit the machine were written into the variables of the flags, which a reload compares with the new flags. They now go into a copy, as a node's do. `TestARotationStaysHealthyAndShowsWhoHasTheOldPassword` checks the log, in which the warning was seen.
