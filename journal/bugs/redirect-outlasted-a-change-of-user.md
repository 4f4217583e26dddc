# A `REDIRECT` told a limited user of others' keys

**Found by** an independent tester of access (a model).

**How it showed.** The target of a `REDIRECT` sent `RESET`, and logged in as a user with `prefix=cart:`. It was still sent the first user's invalidations, such as `payroll:alice`.

**Cause.** The two users were compared only when the redirect began. The source could change its user too.

**Fix.** They are compared for each invalidation, on the target's worker. If they differ the target gets one null, and the source then hears `tracking-redir-broken`. A target that is not logged in gets nothing.

**Test.** `TestARedirectEndsWhenEitherSideChangesItsUser`.

**Cost.** Two comparisons for each redirected push.
