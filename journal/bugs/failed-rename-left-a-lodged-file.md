# A file that could not be listed stayed in the spare room, and could pass for a later one

**Found by** the simulator: `transactions` seed 810028 at cdf01da3, under `history-age`.

**How it showed.** A full disk refused to overwrite the pool's list, as a file system that copies on write can. So a lodged segment could not be renamed, and its values were never wiped.

**Cause.** Removing the temporary file also needed the list, and a writer ignores that failure. The pool kept the file under its temporary name until a restart.
Reading on showed worse. The next snapshot of that partition has the same temporary name, and its rename gave the name to the old file in its place. And if only the list's twin had failed, a restart found the old file over any later one.

**Fix.** A temporary name always goes. The file's room is kept until the list has been rewritten, and that is done before its intended name is next given or removed.

**Test.** `TestAFileThatCouldNotBeListedPassesForNoLaterOneAndLeavesNoTrace`.

**Cost.** None, until a list fails to be written.
