# A script that had written could answer "not applied"

**Found by** an independent tester of commands and scripts (a model).

**How it showed.** After an `INCR`, `return {err='UNAVAILABLE seat 12A'}` gave `-UNAVAILABLE seat 12A`, and `{err='TRYAGAIN\nlater'}` gave `-TRYAGAIN later`. Clients send such a command again.

**Cause.** The list of codes that get `ERR` in front was older than the gateway's `UNAVAILABLE`. And a code had to be followed by a space, though the writer later turns line breaks into spaces.

**Fix.** `UNAVAILABLE` is on the list, and the code is the first word, whatever white space ends it.

**Test.** `TestAScriptsErrorNeverPassesForARefusal`.

**Cost.** A script's own error that starts with `UNAVAILABLE` gets `ERR` in front.
