# One cut error reply of a bucket failed a restore

**Found by** an independent tester of the fixes to the tools (a model).

**How it showed.** A restore of an archive first asks for `manifest`. The body of that 404 broke off, and it exited with `unexpected EOF`.

**Cause.** Only the bodies of successes were asked for again.

**Fix.** The transport reads a refusal whole, and otherwise has the library repeat the request.

**Test.** `TestARefusalThatIsCutIsAskedForAgain`.

**Cost.** None.
