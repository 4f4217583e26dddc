# A pipeline of mostly reads had all its replies logged

**Found by** an independent tester of the gateway's fixes (a model).

**How it showed.** 20,000 `GET`s of 30 KB with 20 `INCR`s made three nodes write 3.1 GiB, and pushed a consumer's changes out of the history. [The fix of slow pipelines](slow-pipeline-is-repeated.md) had caused it.

**Cause.** Once one write had waited in a long pipeline, every later read was numbered.

**Fix.** Each write pays for 64 KiB of replies, which is about what its wait would cost. Reads past that are not numbered. The same case writes 19 MiB.

**Test.** `TestAPipelineOfMostlyReadsLogsFewOfThem`.

**Cost.** A write behind more than 64 KiB of replies waits for them, as it always did.
