# On XFS, a full disk kept deleted values

**Found by** reading `xfs_alloc_file_space`, and then on a real XFS.

**How it showed.** Another program kept the disk full, and a deleted value outlasted `history-age`. After a restart there, the node could not save its time either.

**Cause.** `Allocate` asked for the file's whole length. XFS wants free space for all of a range, even for the part that the file has, so a file that is overwritten in place got `ENOSPC`.

**Fix.** `Allocate` asks only for what lies past the end, on every system. macOS did so already.

**Test.** `TestAllocateAsksOnlyForWhatAFileLacks`.

**Cost.** One `fstat` for each call. Holes in a file that something else made sparse are no longer filled.
