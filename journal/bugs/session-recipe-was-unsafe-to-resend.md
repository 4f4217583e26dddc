# The session recipe was not harmless to repeat

**Found by** a reading of the manual (by a model).

**How it showed.** As written, a resent first `SET` brought back a session that had been ended, and a late save with `XX` overwrote a newer one.

**Cause.** Neither write said which state it was meant for.

**Fix.** A session has a version, a script saves it only from the version that was read, and an ended one is marked. The page also says that all its recipes forget a request when its keys expire, and that a restore can take fencing tokens back.

**Test.** `TestRecipes` runs the page, with both resends.

**Cost.** A save is a script, and one of two concurrent saves must read again.
