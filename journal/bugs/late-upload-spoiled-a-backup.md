# An upload that had been given up spoiled a backup

**Found by** an independent tester of backups and archives (a model).

**How it showed.** A snapshot's upload was delayed, and its node was killed. The tool stored another snapshot, and then the first landed. `backup` exited with 0 and the archive reported fresh marks, but `restore` called the file corrupt.

**Cause.** Each try used the same name. Cancelling a request does not keep it from taking effect.

**Fix.** `writeFile`, through which all snapshots are written, gives each try a random suffix, and the manifest lists that. An archive's shares have one too. A backup in a folder keeps its plain names, since a write there is over when it returns.

**Test.** `TestAnUploadThatLandsLateSpoilsNothing`.

**Cost.** A late upload can leave an object that nothing lists.
