# A value past the limit crashed a busy node

**Found by** an independent tester of odd input (a model), at 4f054195. v0.4.1 has it too.

**How it showed.** A `SET` of 17 MiB panicked a node that had other clients, in 9 of 9 runs.

**Cause.** A connection that has been refused lingers, and its input is dropped. The look-ahead, which runs only when a turn has several connections, parsed that input all the same. The parser then kept an offset into bytes that were gone.

**Fix.** Dropping input resets the parser, and the look-ahead leaves out a connection that is closing.

**Test.** `TestTheInputOfAClosingConnectionIsNotParsed`, for arrays and for inline requests.
