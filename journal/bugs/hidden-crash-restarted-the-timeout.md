# A hidden crash or a handover started a command's timeout afresh

**Found by** an independent tester of the gateway (a model).

**How it showed.** The nodes froze, an `INCR` waited, and the gateway was killed 1.5 s later. With a timeout of 1.8 s it was answered after 3.3 s. A handover did the same to a command that waited to start.

**Cause.** Nothing told the next gateway how long the input had waited.

**Fix.** A trail has the time at which its oldest command's timeout began, and a connection that moves has how much of it is used. Both releases can still read each other's.

**Test.** `TestACommandKeepsItsTimeoutThroughACrash` and `TestACommandThatWaitsToStartKeepsItsTimeoutThroughAHandover`.

**Cost.** One reading of the clock for each round in which a connection waits, with `--hide-crashes`. A command that arrives while no gateway runs has its turn only once the next one reads it.
