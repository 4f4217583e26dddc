# An import loaded again and again if its source had an idle timeout

**Found by** an independent tester of the code (a model).

**How it showed.** With `timeout` shorter than the load, the import loaded four times in 45 s and never followed.

**Cause.** The connection for copying keys idled through the load and was closed. Its failure dropped the replication link too, with all that had been spooled.

**Fix.** That connection is made when it is needed, and once more if it has broken.

**Test.** `TestImportOutlastsItsSourcesIdleTimeout`.

**Cost.** None.
