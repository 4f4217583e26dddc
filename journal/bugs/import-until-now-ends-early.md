# `baton import --until now` ended with most keys missing

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With another replica being synced from disk, the import exited with 0 and 4,679 of 201,000 keys.

**Cause.** It took a snapshot to be from the moment when it was offered. But a primary lets a new replica share one that is already being written, and sends the writes since behind it. For the same time it went on acknowledging the offset of the stream before.

**Fix.** The import is up to date as of some time only once it has passed an offset that a survey saw then. It acknowledges 0 while it loads.

**Test.** `TestImportUntilNowOutlastsASharedSnapshot`.

**Cost.** One more survey, 0.2 s, before it can end.
