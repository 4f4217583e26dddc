# On a node, a pop with a long pipeline behind it hung

**Found by** an independent tester of access and heavy load (a model).

**How it showed.** `BLPOP jobs 3` and a `SET` of 100 KB in one write were never answered. The pop kept its place even after its client had gone, so other workers got nothing from that list.

**Cause.** Before each attempt, a waiting pop let the session read new input first, to learn whether the client had gone. It did so even when the session had stopped reading, with 32 KiB in hand. So neither the read nor the attempt ever came.

**Fix.** Beyond those 32 KiB the pop reads ahead by itself, into the blocks that a session already uses for a client that sends before it reads (`readOn` in `front/session/blocking.go`). Only attempting the pop would have ended the hang, but a client that had hung up behind its pipeline would then have taken an element. The kernel's notice of a hang-up is not enough either, since the end of the stream waits behind the unsent data.

**Test.** `TestAPopEndsWhateverIsPipelinedBehindIt` and `TestAClientThatHangsUpBehindAPipelineTakesNoElement`.

**Cost.** What is read ahead is held until the pop ends: up to 128 MiB, if the allowance has room. Beyond that a hang-up cannot be seen.
