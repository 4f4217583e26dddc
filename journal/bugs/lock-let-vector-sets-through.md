# The lock let `VADD` through, and the way back vouched for it

**Found by** an independent tester of moving in (a model).

**How it showed.** A locked user of Redis 8.8 made two vector sets. The way back overwrote one, and exited with 0.

**Cause.** It took `ACL CAT write` for all that writes. `VADD`, `VREM` and `VSETATTR` have the flag `write` and no category.

**Fix.** Every command with that flag counts, and the refusal names the rules that are missing. A way back that an earlier release sealed under such a lock goes on, since to refuse it would end it for good. It vouches for Redis only while none of those commands has run.

**Test.** `TestTheLockCoversWritesOutsideTheirCategory`.

**Cost.** The lock needs three more rules on Redis 8.8. Each audit reads `COMMAND`.
