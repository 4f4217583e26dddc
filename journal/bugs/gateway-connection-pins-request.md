# A gateway's idle connection kept its last large request

**Found by** an independent tester of the limits (a model).

**How it showed.** 100 pooled connections that had each sent 15 MiB held 1.5 GiB, outside the buffer limit.

**Cause.** The parser's arguments, and the command's, still pointed into the buffer. The parser clears them when it is next called, but a gateway did not call it with no input.

**Fix.** It does, and drops the command's too.

**Test.** `TestAnIdleConnectionKeepsNoLargeRequest`.

**Cost.** Not measured.
