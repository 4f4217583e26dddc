# `import --replace` deleted the keys before it had their replacement

**Found by** a developer (a model), by reading.

**How it showed.** One primary of the source refused `PSYNC`. The import exited with 1, and Baton had none of its 100 keys left.

**Cause.** It emptied the cluster once the source had answered a survey.

**Fix.** If the cluster has keys, every shard first takes its snapshot into `TMPDIR` and reads it to its end, as an import of files always did.

**Test.** `TestImportReplacesNothingUntilItHasEverySnapshot`.

**Cost.** Such an import reads each snapshot twice, and starts to load only once the slowest has come. Not measured.
