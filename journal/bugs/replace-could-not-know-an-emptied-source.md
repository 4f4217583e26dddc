# `import --replace` could not know that its source had been emptied

**Found by** a reading of the guards that [six earlier fixes](replace-took-an-emptied-source.md) had added (by a model).

**How it showed.** A source that was emptied with no flush, and got half as many new keys before its snapshot, passed them all. The import deleted Baton's keys, which were the last copy, and exited with 0.

**Cause.** Nothing that a source tells shows for sure that it has lost no keys. Each guard was a guess: its run id, its counts of commands, its replication ids, and the number of its keys.

**Fix.** The option is gone, with its guards and the spooling of whole snapshots. An import refuses a cluster that has keys, and names the steps: a backup, the end of any way back, and a flush.

The second step matters. A way back could tell the option's deletions from an application's, but repeats a flush. It still ends at those deletions, since stored history may hold them.

**Tests.** `TestImportDeletesNoKeyThatTheClusterHad`. Nine tests of the guards went with them, and the tests that used the option only to start afresh now flush.

**Cost.** An import that was killed needs that flush too, and so the `admin` right. The cluster is empty from the flush on, where it used to keep its keys until the snapshots had come.
