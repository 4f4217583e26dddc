# Part of one client's pipeline was refused on an idle cluster

**Found by** an independent tester who ran old cases again (a model).

**How it showed.** Of 1,000 pipelined `ZUNIONSTORE`s, about 225 in the middle got `UNAVAILABLE`.

**Cause.** The time that a connection's earlier commands take [does not count](slow-pipeline-times-out.md) against one that has started. It did count against one that waited to start. That one expired, and those behind it began with too little time left to be sent again.

**Fix.** One rule serves both: a command is credited with its connection's work from the moment at which its timeout began.

**Test.** `TestALonePipelineOfSlowScriptsRunsWhole`.

**Cost.** None.
