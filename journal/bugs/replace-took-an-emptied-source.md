# `import --replace` deleted the last copy when its source restarted empty

**Found by** an independent tester of the fixes to the import (a model).

**How it showed.** The source crashed while it made its snapshot, and came back empty. The import deleted all 3,000 keys, and exited with 0. Apart from that, the base of a Valkey replica's append-only file was imported as whole, with 100 of 1,000 keys.

**Cause.** The import stopped at a source's loss only once it had written something. A replica's base lacks the mark by which a primary's is known.

**Fix.** Until the old keys are replaced, a link to another run of a server stops the import. A file named `*.base.rdb` is refused.

A later tester (a model) got the same loss from a `FLUSHALL`, which leaves the run id as it is and need not break the link. So the import also compares the counts of flushes, at each link and once the snapshot has come.
The next got past that with `CONFIG RESETSTAT`, and by following an empty server for a moment. A check for an empty snapshot was not enough for that. A fourth tester (a model) passed it with one write or with `CLUSTER FLUSHSLOT`, and it refused a sound primary that had only a way back's keys.

Those checks are now one, made once the snapshot has come, against the import's first survey. The server must be the same process, not promoted since, with counts that were not reset, and must have run none of the commands at which its stream would stop the import.
Receiving the snapshot whole cannot replace this check, since that of an emptied server is whole. We dropped the check for an empty snapshot too, and a fifth tester (a model) lost all keys by a `REPLICAOF` that was broken off, which no count shows. So it is back, and counts a way back's keys on both sides.
A sixth (a model) added one write to that. So the counts of the commands that make a primary a replica are now compared too, which no number of writes hides. For losses that have no count of their own, the snapshot must have at least half as many keys as the first survey found. A smaller `DEL` is an ordinary write, which the stream would have repeated.
With `--mirror`, the check for an empty snapshot crashed the import, since it returned neither a snapshot nor an error (`TestImportMirrorsASourceThatIsEmptiedBeforeItsSnapshot`).

**Test.** `TestImportReplacesNothingWithASourceThatHasLostAllItsKeysSinceItWasAsked`, `TestImportReplacesKeysWithASourceThatHasOnlyThoseOfAWayBack`, `TestImportReplacesNothingWithASourceThatIsFlushedBeforeItsSnapshot`, `TestImportReplacesNothingWithASourceThatHasRestarted`, and a case of `TestImportFromFiles`.

**Cost.** A failover of the source, a reset of its counts, a flush of any of its databases, a `REPLICAOF NO ONE`, or the expiry of most of its keys, before its first snapshot also stops such an import.
