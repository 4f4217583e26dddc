# `From: Now` lost writes

**Found by** an independent tester of streams and sinks (a model), and a reading of the journal (by a model).

**How it showed.** Two processes of a new name started 150 ms apart, and about half of the next 200 writes reached neither. An unnamed consumer that stored each event's `Resume` got 56 of 500 writes across a restart.

**Cause.** A process waited only until its own share had a starting point. Without a name, a quiet partition gave no event, so the sink had no position for it and took a new "now".

**Fix.** A name's process stores the start of every partition before `Follow` returns, with `CHANGES.BIND … NOW`. An unnamed consumer's first `Poll` gives an event with no changes for each partition.

**Test.** `TestNowIsFixedForTheSharesOfOtherProcessesToo`, `TestBindingWithNowFixesOnlyTheFirstStart`, `TestASinkThatStoresOnlyResumeKeepsItsFirstNow`.

**Cost.** Joining with `Now` writes once to every partition. Not measured.
