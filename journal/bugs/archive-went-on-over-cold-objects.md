# An archive reported marks whose snapshots could not be read

**Found by** a stand-in store that answers as S3 does for an object in Glacier: it is listed, and reading it gives 403.

**How it showed.** The audit logged a warning, status stayed healthy, and a restore failed.

**Cause.** The audit had a list of errors that mean a loss: missing, corrupt, `EIO` and `EACCES`. It also went on to the next object after any other.

**Fix.** There is no list. An object is lost if it fails twice, while the newest mark can be read before, between and after. The archiver then logs a gap, and takes new snapshots.
A store that refuses everything is not a loss, since new snapshots would not help.

**Tests.** `TestAnAuditTellsARefusedObjectFromARefusingBucket` and `TestAnAuditDoesNotPassOverAnObjectThatItCouldNotRead`.

**Cost.** A store that fails at random can cause a needless set of snapshots, at most once in an audit's ten minutes.
