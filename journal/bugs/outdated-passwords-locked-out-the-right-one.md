# Three outdated passwords locked out the right one

**Found by** an independent tester of clients (a model).

**How it showed.** Three clients at one address each retried its own old password. 44 of 50 logins with the right one were refused.

**Cause.** A repeated wrong password is no new guess, but only the last two were remembered.

**Fix.** The last 20 are, which is as many as an address may try at once.

**Test.** `TestSeveralOutdatedPasswordsLockNobodyOut`.

**Cost.** Up to 320 bytes for each address that has guessed wrongly.
