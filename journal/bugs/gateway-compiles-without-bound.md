# A gateway compiled all its clients' long scripts at once

**Found by** an independent tester of the limits (a model).

**How it showed.** 400 connections each sent a script of 240 KB, and the gateway passed 2 GiB.

**Cause.** Each long script got a thread of its own, and compiling one takes some 30 MB.

**Fix.** Each worker compiles one at a time, and the others wait in line. The same case then reached 430 MiB.

**Test.** `TestLongScriptsAreCompiledOneAtATime`.

**Cost.** Long scripts wait for each other the first time that they are sent.
