# Many workers compiled scripts past a small gateway's memory

**Found by** an independent tester of the clients (a model).

**How it showed.** In 256 MiB with eight workers, 16 clients each loaded a script of 250 KB. The gateway took 322 to 406 MiB.

**Cause.** Each worker compiled one long script at a time, and nothing bounded them together.

**Fix.** A worker first claims 128 times the script's size from the gateway's allowance. The same run now peaks at 148 MiB.

**Test.** `TestTheWorkersOfASmallGatewayTakeTurnsToCompileLongScripts` saw four at once before.

**Cost.** A small gateway compiles the longest scripts one after another.
