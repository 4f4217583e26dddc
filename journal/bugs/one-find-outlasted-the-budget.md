# One `string.find` escaped a script's budget, and stopped its partition

**Found by** an independent tester of commands and types (a model).

**How it showed.** A plain search for 8 MB of repetitive text in 17 MB of it was still running after 30 s, and a `GET` got no answer.

**Cause.** `strings.Index` can take quadratic time for a long text. The script paid afterwards, as if it were linear.

**Fix.** A text of over 32 bytes is sought by a rolling hash, and each comparison is paid for first. That script now gets its answer. The only other such search of a client's text, for channel patterns, has a bounded text.

The first version sought the first 32 bytes, and paid for each false start. An independent tester of the fix (a model) showed that this stopped searches of uniform text which used to run.

**Tests.** `TestAPlainSearchOfRepetitiveTextEnds`, `TestAPlainSearchOfUniformTextCostsNoMoreThanAnyOther`, `TestAPlainSearchPaysForEachFalseStart`, `TestAPlainSearchFindsTheFirstMatchOfALongText`.

**Cost.** A search for a long text looks at every byte, where it could skip ahead. Not measured.
