# A consumer that accepted `rename` but not `overwrite` got a wrong value

**Found by** an independent tester of streams and sinks (a model).

**How it showed.** A large transaction wrote into a string, renamed it, and wrote into a new string of the old name. The sink got the first write as a `touch`, and so renamed the old value.

**Cause.** In a large record only a string's last overwrite becomes a `put`. Strings were told apart by name alone, though a rename between two overwrites reads the first.

**Fix.** A rename ends its old name's run of overwrites.

**Test.** `TestAConsumerThatAcceptsOnlyRenamesGetsAStringBeforeItIsRenamed`.

**Cost.** One more whole string in such a record, or a snapshot if that makes it too large.
