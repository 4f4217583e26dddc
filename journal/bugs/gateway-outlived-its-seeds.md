# A gateway whose seeds had all been replaced failed some clients for good

**Found by** an independent tester of long outages (a model).

**How it showed.** With passwords, after a rolling replacement of all machines, half of the new connections got `UNAVAILABLE The gateway has no map of the cluster`, while `/readyz` was 200.

**Cause.** Each worker has an account for each login, and a new account knew only `--addr`.

**Fix.** The accounts share the addresses of the latest map. One that follows no map dials those too, and so does the readiness check.

**Test.** `TestANewUserFindsTheClusterWithoutTheSeeds`.

**Cost.** A lock and a pass over the links for each change of the map. Not measured.
