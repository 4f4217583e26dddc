# go-redis repeated a pipeline that a gateway ran too slowly

**Found by** an independent tester of applications and stock clients (a model).

**How it showed.** One pipeline of `HINCRBY` and `HGETALL` for 4,000 carts was applied up to four times, on an idle cluster and default options.

**Cause.** A write waits for its connection's earlier reads, so the pipeline ran one write for each sync. go-redis gives a whole pipeline one timeout, and then sends it again. Only reads of one value, on one partition, were numbered to avoid the wait.

**Fix.** Once a pipeline has been held up for 50 ms, all its reads of keys are numbered, on any partition and across slots. They go as `ONCE.PEEK`. A reply of over 128 KiB is given without being logged, and leaves its number unused, so no later write runs until the gateway has it. Letting a write pass reads of other keys was rejected: a read that is sent again would then take effect after it, against P8, and a pipeline on one key would stay slow.

**Test.** `TestALongPipelineDoesNotWaitForEachOfItsReads` and `TestAReplyThatIsTooLongToLogSeesNoLaterWrite`.

**Cost.** Such a pipeline's replies are logged. Links have one more verb and one more status. A pipeline that alternates writes with replies of over 64 KiB still waits for each.
