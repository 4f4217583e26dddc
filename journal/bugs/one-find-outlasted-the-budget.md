# One `string.find` escaped a script's budget, and stopped its partition

**Found by** an independent tester of commands and types (a model).

**How it showed.** A plain search for 8 MB of repetitive text in 17 MB of it was still running after 30 s, and a `GET` got no answer.

**Cause.** `strings.Index` can take quadratic time for a long text. The script paid afterwards, as if it were linear.

**Fix.** Only the first 32 bytes are sought that way. The rest is compared in growing pieces, each paid for first. That script is now stopped after 0.1 s. The only other such search of a client's text, for channel patterns, has a bounded text.

**Tests.** `TestAPlainSearchPaysForEachFalseStart`, `TestAPlainSearchFindsTheFirstMatchOfALongText`.

**Cost.** A false start of 32 bytes or more costs at least one step.
