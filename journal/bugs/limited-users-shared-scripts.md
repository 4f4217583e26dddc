# A limited user could find, run, flush and push out others' scripts

**Found by** a reading of the manual (by a model).

**How it showed.** `SCRIPT EXISTS` told a limited user of another's script, which confirms a guess at any value that is written into it. `EVALSHA` ran it, and so gave whatever its source returns. `SCRIPT FLUSH`, or a thousand new scripts, dropped everyone's.

**Cause.** The cache knew no users.

**Fix.** Each script has an owner (`script/cache.go`). A limited user finds and flushes its own. A full cache drops a script of whoever has loaded the most. A handover and a hidden crash carry the owners, in a field and an entry that v0.4.0 passes over.
What a user without limits gives to `SCRIPT LOAD` is still everyone's, and such a user still finds all, since v0.4.0 let a program load as one user and run as another. A whole cache for each user would have been simpler, but its memory would grow with the users.

**Tests.** `TestALimitedUserHasScriptsOfItsOwn`, `TestAFloodDropsOnlyItsOwnersScripts`, `TestScriptsKeepTheirOwnersThroughAHandover`, `TestScriptsKeepTheirOwnersThroughHiddenCrashes`. `TestAHomeAsksForAScriptThatItHasOnlyForAnotherUser` shows that a gateway still hides a node's `NOSCRIPT`.

**Cost.** A limited user that relies on another's `EVAL`, or on another limited user's `SCRIPT LOAD`, gets `NOSCRIPT`. A script that several of them use is compiled and counted once for each.
Scripts that a gateway of v0.4.0 hands over are everyone's. The 16 MiB of sources that are kept for a crash are still dropped all at once when they are full, so after a flood and a crash a script that was not used in between gets `NOSCRIPT`.
