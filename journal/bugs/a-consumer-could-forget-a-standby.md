# A consumer could release a standby's history

**Found by** an independent tester of access rights (a model).

**Symptom.** A user with only `streams` could forget or claim `baton-archive:standby`, for which `baton forget` needs `admin`.

**Cause.** The commands on names treated those of archives as any other.

**Fix.** Those names need `admin`.

**Test.** `TestOnlyAnAdminMayTouchAStandbysName`.

**Cost.** None.
