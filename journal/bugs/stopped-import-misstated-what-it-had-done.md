# A stopped import misstated what it had done

**Found by** an independent tester of the operator's tools (a model), as a lead.

**How it showed.** `import --replace` that got a signal before its snapshot said that part of the data was loaded, though the old keys were all there. One that had replaced them, and then met a flush, said that it had stopped "before deleting anything".

**Cause.** Each message was chosen by where the import ended, and not by what it had done.

**Fix.** The import notes when it begins to change the cluster, and one place words every stop by that. A refusal says whether old keys have been deleted.

**Tests.** `TestImportThatIsStoppedBeforeItsSnapshotSaysThatItChangedNothing` and `TestImportThatStopsAtAFlushSaysThatItHasReplacedKeys`.

**Cost.** None.
