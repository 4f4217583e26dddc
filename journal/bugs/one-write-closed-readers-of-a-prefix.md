# One write closed hundreds of readers of a prefix

**Found by** an independent tester of the clients (a model).

**How it showed.** On a gateway in 256 MiB, 1,500 connections tracked a prefix with `BCAST`, and read all that came. One `MSET` of 5,000 such keys took it to 380 MiB, and 989 of them were closed. v0.5.0 closed none, but took as much.

**Cause.** Each reader could have 256 KiB of invalidations waiting, however many readers there were. One write filled them all in one turn, before any was charged.

**Fix.** The readers of prefixes share half of the room for tracking evenly, and one that is past its share gets a null. The same run now peaks at 139 MiB, and closes none. Readers of single keys are bounded by the room that their reads take.

**Test.** `TestAWriteOfManyKeysClosesNoneOfManyReadersOfAPrefix`, in which no reader got a null before.

**Cost.** With the default buffers and over 512 such readers, a large write empties their caches sooner.
