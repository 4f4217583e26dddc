# Every plain `SENTINEL FAILOVER` stopped a live import

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The source was idle, and nothing was lost. The import exited with "it may have been flushed", where 70cda98 had loaded the source anew.

**Cause.** The old primary stays one for some seconds, and streams pings and Sentinel's messages. The import's offset passed the point at which the successor had forked, so that could not resume, and a new load from another process needs `--mirror`.

**Fix.** If no write came after the fork, the import resumes from there. If one did, the cluster has its last copy, and the import still stops.
Another tester (a model) found that one expiry was such a write. A deletion leaves the cluster with no last copy, so the import remembers the keys that have only been deleted from, and copies them from the successor.

**Test.** `TestImportResumesThoughTheOldPrimaryWentOnWithoutAWrite`.

**Cost.** Up to 16 MiB for each shard, for the names of those keys.
