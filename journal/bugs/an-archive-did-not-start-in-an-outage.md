# An archiver that started in an outage exited

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a power cut the archiver started before any node, and exited. Unless something started it again, the archive ended there.

**Cause.** It waited out every outage but one at its start.

**Fix.** It logs that it waits, and does so while no node answers or none knows the databases. A refusal still ends it.

**Test.** `TestAnArchiveThatStartsInAnOutageWaitsForItsCluster`.

**Cost.** A mistyped address gives a warning, and no exit.
