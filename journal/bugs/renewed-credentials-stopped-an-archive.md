# Renewed credentials stopped an archive, and an expiring token a backup

**Found by** an independent tester of what Baton assumes of other software (a model).

**How it showed.** Once the keys in its credentials file were replaced, an archive sent the old ones for good. With the store's clock 10 s ahead, a backup failed as its token expired. v0.4.1 had neither fault.

**Cause.** The settings were read once. AWS's library keeps a file's keys for good, and a token until it expires by this machine's clock.

**Fix.** When the store refuses the credentials, they are looked up anew and the request is repeated. That holds for any skew, which a margin before the expiry would not. A failure to renew credentials that have worked is tried ten times.

**Test.** `TestCredentialsThatAreRefusedAreLookedUpAgain`.

**Cost.** A request that is rightly refused is sent twice. With a clock that is behind, requests wait for the library's ten tries at each expiry.
