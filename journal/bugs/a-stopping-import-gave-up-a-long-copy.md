# A stopping import gave up a copy that took over 30 s

**Found by** a developer (a model), who looked for other fixed waits on work that grows with the data.

**How it showed.** At the cutover, with one key on its way from the source for 37 s, the import ended with "stopped without the source's writes". It must then start anew.

**Cause.** It gives up after 30 s without progress, and counted only whole keys and writes as that.

**Fix.** The bytes of replies to its copies count too.

**Test.** `TestAStoppingImportFinishesACopyThatTakesLong`.

**Cost.** None.
