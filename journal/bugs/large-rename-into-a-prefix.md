# A large rename into its prefix ended the way back

**Found by** an independent tester of moving in (a model).

**How it showed.** With `--prefix live:`, a hash of 40 MiB was renamed from `draft:` to `live:`. The way back ended for good, and blamed a trim.

**Cause.** Such a consumer gets a snapshot, which the way back takes for lost history.

**Fix.** A consumer may accept `rename-in`, and then gets the rename, without the old name. The way back copies the key, as for any large rename. It could not filter for itself, since its name is bound to its prefixes. A node of an earlier release still ends it.

**Test.** `TestTheWayBackFollowsALargeRenameIntoItsPrefix`.

**Cost.** One more word of the protocol, which earlier nodes ignore.
