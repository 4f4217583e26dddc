# After a forced recovery, a quiet gateway kept a wrong map for good

**Found by** an independent tester of long outages (a model).

**How it showed.** One lost node hung without closing its sockets. After `baton recover`, 11 of 16 partitions stayed `UNAVAILABLE` through the old gateway, and none through a new one.

**Cause.** The recovery used versions of the map again. The idle link to the hung node vouched for the old version, so the recovery's pushes were dropped as stale, and later ones listed only differences. Nothing made a gateway doubt its map.

**Fix.** When refusals or an unreachable active last for 1.5 s, the account pings every link and reads the whole map again. A whole map of the version that it has is applied too.

**Test.** `TestAMapThatIsWrongAtItsVersionIsReadAgain`.

**Cost.** While a partition is out of reach, each account reads one whole map every 1.5 s. Not measured.
