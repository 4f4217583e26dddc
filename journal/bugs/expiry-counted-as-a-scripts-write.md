# A key's expiry counted as a script's write

**Found by** an independent tester of the core (a model).

**How it showed.** A lender gave the user only `read`. A script that read its key just as that expired got `NOPERM`.

**Cause.** The home took any change to a borrowed key for a write.

**Fix.** It leaves out expiries of keys and fields, and the removal of a hash whose last fields have expired.

**Test.** `TestAnExpiryAtALenderIsNoWriteOfAScripts`.

**Cost.** None.
