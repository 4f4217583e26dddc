# A gateway popped for a client that had gone

**Found by** a reading of the journal (by a model).

**How it showed.** A client sent `BLPOP` with 32 KiB behind it, and hung up. A job that was pushed later was gone.

**Cause.** A hang-up shows only at the end of the input, and the gateway read 16 KiB ahead.

**Fix.** Behind a blocking pop it reads up to 128 MiB ahead, charged to the buffer limit, and pops only once it has read all that has come.

**Test.** `TestAClientThatHangsUpBehindALongPipelineTakesNothing`.

**Cost.** The memory of what is pipelined behind a waiting pop.
