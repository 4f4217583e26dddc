# A bundle outlasted the timeout

**Found by** an independent tester of the gateway (a model).

**How it showed.** A client pipelined `DEL a b` and 50 `ZINTERSTORE`s of 0.1 s each. All 51 failed with no fault, as did other clients' reads of that partition. v0.4.1 ran them.

**Cause.** A bundle was bounded by its arguments and bytes, and not by its work. Its members ran as one job, under one timeout.

| Option | Verdict |
|---|---|
| Run the members singly once the bundle has failed | By then their time has gone, and so has that of other clients. |
| Let no command join whose work depends on its keys' sizes | `MSET` and `LRANGE` in turn would be one transaction for each pair, and a long pipeline of those could outlast its client. Only reasoned about. |
| **Let one such command join, and twice as many after each prompt answer, up to eight** | Chosen. Each pipeline starts again at one, and so does one whose bundle was slow. |

**Test.** `TestSlowCommandsBehindABareOneEachHaveTheirTime` got `UNAVAILABLE` before. The tester's 102 commands now get no error.

**Cost.** A pipeline that mixes bare commands with many reads of collections needs more transactions. That was not measured.

**What is left.** If quick commands have earned a bundle eight such members, and those take over an eighth of the timeout each, they still fail together.
