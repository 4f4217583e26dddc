# One write closed hundreds of readers of a prefix

**Found by** an independent tester of the clients (a model).

**How it showed.** On a gateway in 256 MiB, 1,500 connections tracked a prefix with `BCAST`, and read all that came. One `MSET` of 5,000 such keys took it to 380 MiB, and 989 of them were closed. v0.5.0 closed none, but took as much.

**Cause.** Each reader could have 256 KiB of invalidations waiting, however many readers there were. One write filled them all in one turn, before any was charged.

**Fix.** The readers of prefixes share half of the room for tracking evenly, and one that is past its share gets a null. The same run now peaks at 139 MiB, and closes none.

**Test.** `TestAWriteOfManyKeysClosesNoneOfManyReadersOfAPrefix`, in which no reader got a null before.

**Cost.** With the default buffers and over 512 such readers, a large write empties their caches sooner.

**What a tester of the fix (a model) found.** An outage invalidates all keys at once, and that still closed 44 of 300 readers of single keys. Each turned its invalidations into output before it looked at the budget. It now looks first, and gives a null: `TestAnOutageThatInvalidatesAllKeysClosesNoReader`.
