# A script's first run on a node passed for an outage

**Found by** an independent tester of the gateway (a model). It came of [the rule for deadlines](../deadlines.md), and v0.5.0 does not have it.

**How it showed.** With no fault, a pipeline of 100 different loaded scripts of 50 ms got `UNKNOWN` for 37 to 78 of them.

**Cause.** A node that lacks a script refuses it, and the gateway sends its queue again with the source. Any sending again counted as an outage, whose time is not given back to the commands behind it.

**Fix.** This one does not.

**Test.** `TestAPipelineOfScriptsThatTheNodeLacksHasTimeForEach` got `UNKNOWN` before.

**Cost.** None.
