# One process of a shared way back vouched for all

**Found by** an independent tester of moving in (a model), by reading.

**How it showed.** Beside a slow process of the same name, `--until now` exited with 0 while 29 of 64 keys in Redis were old.

**Cause.** A named consumer has caught up once its own share has.

**Fix.** It then waits until the places in Redis show that the other partitions have caught up too, and takes over any that are given up meanwhile.

**Test.** `TestAWayBackThatIsSharedVouchesForEveryShare`.

**Cost.** `--until now` lasts as long as the slowest process.
