# Two backups into one folder both succeeded, and left it corrupt

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Two `baton backup DIR` started together both exited with 0 in 11 of 30 rounds, and the folder failed to verify. Also, a `restore --at` that was killed could not be run again, since its own files made the folder "not empty".

**Cause.** The folder was looked at but not claimed, and the first file came a round trip later.

**Fix.** A writer first makes the file `unfinished` with `O_EXCL`, and keeps it locked. Only `restore --at`, whose files can be made again, takes over a folder whose claim nobody has locked, and only if it holds nothing but such files.

**Test.** `TestOnlyOneOfTwoBackupsGetsAFolder`, `TestAFolderHasOneWriter` and `TestOnlyAKilledWritersFilesAreReplaced`.

**Cost.** One more file is made and removed.
