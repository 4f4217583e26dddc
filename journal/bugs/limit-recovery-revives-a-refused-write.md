# A recovery from an old disk can revive a write that was refused

**Found by** the simulator, and shown on real processes by an independent tester (a model). [Floors](../floors.md) have since fixed it, by a form of the last design below, but for [a limit](../../docs/limits.md#old-disks). The test is `TestAForcedRecoveryRevivesNoRefusedWrite`.

**Cause.** An active logs a write and is deposed. Once it sees a saved branch without the write, it answers `MOVED`. If every copy with that branch is then lost, and `baton recover` goes on from an image of the disk in between, the write is back.

**Forgotten turns.** The voters keep four changes of active. An image from before five was cut at the oldest that they had, which is too late, so the write came back in all three seeds of that test. Such a copy is now cut at the last record that it knows to be saved, and sets the rest aside as a tail. That can cost it two acknowledged writes, which `recover` names. Keeping more turns would only move the limit, and each voter is sent all of them with a map.

The image is the same whether the write was later acknowledged or refused. So no rule at the recovery can be right in both cases, unless something else has survived to tell them apart.

| Attempt | Outcome |
|---|---|
| Answer `UNKNOWN` for every abandoned write | Built, for direct clients. The case then gets no refusal. But a deposed active's clients get errors in ordinary failovers, where they were redirected: in 80 seeds of `leases`, 434 calls were in doubt in place of 141. The scripted tests that require those redirects fail. A gateway, which can refuse a write after an abandoned sending, would need the same. It was undone, since the new bug is the worse: a plain failover breaks the promise that other copies redirect a write, whereas the old one takes the loss of a whole set and an image from that very second. |
| Drop the kept copy's tail beyond what it knows to be saved | Only reasoned. A copy's disk learns that a record is saved from the next one, so most recoveries would lose an acknowledged write that is on the disk. |
| Keep each branch's start in the map, and refuse only once it is there | Not built. It needs a new format level, a commit of the map for each failover, and a list as long as an image can be old. It fails when the voters' disks are old too. |
