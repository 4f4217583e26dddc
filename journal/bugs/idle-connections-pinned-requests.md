# An idle connection kept the buffer of its last large request

**Found by** an independent tester of access and heavy load (a model).

**How it showed.** A hundred pooled connections that had each sent one `SET` of 15 MiB held 1.4 GiB, on a node and on a gateway, and none of it was counted.

**Cause.** The parser's list of arguments was cut to length but not cleared, so it still pointed into the buffer.

**Fix.** The parser clears the list before each request, and an executor drops its call's arguments when an operation ends.

**Test.** `TestAParserLetsGoOfAnEarlierRequestsBuffer`.

**Cost.** Clearing a few words for each request. Not measured.
