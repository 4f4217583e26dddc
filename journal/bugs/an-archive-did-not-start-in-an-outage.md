# An archiver that started in an outage exited

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a power cut the archiver started before any node, and exited. Unless something started it again, the archive ended there.

**Cause.** It waited out every outage but one at its start.

**Fix.** It logs that it waits, and ends only at a refusal, at addresses of two clusters, or at a level that it does not know. A first version waited only while no node answered. Its test failed once on busy cores, at a node that was still loading.

**Tests.** `TestAnArchiveThatStartsInAnOutageWaitsForItsCluster` and `TestAnArchiverWaitsForANodeThatIsStartingButNotForARefusal`.

**Cost.** A mistyped address gives a warning, and no exit.
