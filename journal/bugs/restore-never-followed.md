# A gateway with short-lived clients never followed a restore

**Found by** an independent tester of the gateway's fixes (a model).

**How it showed.** With passwords, and clients that came 8 s apart or only while `/readyz` was 200, every request failed for good after a restore.

**Cause.** A restore must keep answering for 5 s before it is followed, and a login with no clients did not dial.

**Fix.** One that has met a restore goes on dialling.

**Test.** `TestARestoreIsFollowedThoughNoClientStays`.

**Cost.** A dial every 2 s or less for as long as a restore answers at a known address.
