# A script that had written could answer `NOPERM`, which means "not applied"

**Found by** a reading of the manual (by a model).

**How it showed.** A script that writes, and then names a key outside its user's prefixes, keeps the write and fails with `NOPERM`. The table of errors says that this changed nothing.

**Cause.** Only [the codes that clients retry](script-error-passed-for-a-refusal.md) were kept from a script's errors.

**Fix.** Once a script has run a write, the table's other such codes get `ERR` in front too. Before that they are true, and stay.

**Test.** `TestAScriptThatHasWrittenNeverSaysThatNothingWasApplied`.

**Cost.** Such a script's error starts with `ERR NOPERM`.
