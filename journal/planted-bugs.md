# Planted bugs: can the checks fail?

## The problem

The simulator passed its first hundreds of seeds. That says either that the server is right or that the checks are blind, and only a wrong server can tell which.

## The choice

`go run ./internal/planted` takes 32 rules out of the server, one at a time. Each is a few exact replacements of source text, which reach the compiler through `-overlay`.

| Option | Why not |
|---|---|
| Switches or build tags in the server | The bugs would ship, and sit in the hottest and hardest code. |
| Patch files | Their context goes stale with every edit nearby. |
| A general mutation tester | Most of its mutants break the first request. The ones that matter need three faults at once, and a judgement of what should catch them. |

Only the table was built. Its cost is that an anchor can go stale, as one did within minutes, so an ordinary test checks that each matches exactly once.

A failure counts as a catch only if the planted build compiled, the complaint is the bug's own symptom, and the same test and seeds pass with no bug.
The short run, which CI makes, took 105 s on 10 busy cores. `--long` also searches for the five bugs marked rare.

## What catches what

"Failed" is failing seeds out of seeds run, counting from 1; a search stopped at about ten failures. "First" is the lowest, and changes with any edit to the server.
Measured at `38d9858`, and the rows marked † at `6f0cb6a`. The last five rows are of the Raft group alone: three of the family `votes`, and two of `membership`, at `07050dd`.

| Bug | Failed | First | The simulator's complaint | Focused test |
|---|---|---|---|---|
| The active acknowledges before its sync | 16 of 19 | 1 | a member has not synced | `TestWriteWaitsForEveryMembersSync` |
| A replica does | 18 of 19 | 1 | the same | the same |
| The journal never syncs | 11 of 63 | 6 | saved changes left history | `TestPowerCutsKeepEverySyncedEntryOverManyLaps` |
| Trimming without a snapshot | 4 of the first 10 | 2 | no progress: every copy is damaged | `TestRepeatedCrashesLoseNothingAcknowledged` |
| Streaming unsaved changes | 19 of 22 | 1 | a delivered change is not saved | `TestUnsavedWriteEscapesNeitherByReadNorByStream` |
| Dirty reads | 7 of 1,000 | 212 | not linearizable | the same |
| No undo | 10 of 167 | 27 | the copies differ | `TestAbandonedWriteIsUndone` |
| `MOVED` for a write that ran | 10 of 45 | 1 | a refused write is in the stream | none |
| Doubt taken for loss | 11 of 47 | 1 | the same | `TestDeposedActiveNeverCallsADoubtfulWriteRefused` |
| No lease check on reads | 10 of 79 | 9 | a deposed active answers | `TestActivePausedPastItsLeaseAnswersNothing` |
| No lease wait | 10 of 487 | 40 | the same | `TestNewActiveOutwaitsTheLeaseThatItGranted` |
| No margin for drift (rare) † | 1 of 2,000 | 694 | the same | `TestLeaseOfASlowClockIsOutwaited` |
| Serving after a handover (rare) † | 3 of 2,000 | 320 | the same | `TestActiveThatHandedBackServesOnlyUnderALaterEpoch` |
| A restart forgets its leases † | **0 of 2,000** | | | `TestRestartedCopyOutwaitsLeasesOfItsEarlierBoot` |
| The holder sets the lease's length | **not run** | | | `TestLeaseIsNoLongerThanARestartWouldOutwait` |
| No seal (rare) | 5 of 1,000 | 190 | a member has not synced | `TestSealedCopyHelpsNoEarlierEpoch` |
| No boot id | 18 of 28 | 2 | the same, or no progress | none |
| The active ignores boot ids | 18 of 44 | 2 | no progress | `TestRestartedNodeIsNotTheMemberThatItWas` |
| Admitting without requiring the newcomer | 11 of 535 | 32 | a member has not synced | `TestProposedCopyStaysRequiredUntilALaterEpoch` |
| Recovery on one answer (rare) | 3 of 1,000 | 533 | saved changes left history | `TestRecoveryPolicy` |
| Recovery from the shortest log | 10 of 842 | 74 | the same | the same |
| No epoch check on stream reads | 19 of 24 | 1 | a stream outlived its epoch | `TestNoConsumerStreamOutlivesItsEpoch` |
| A rollback is not told | 12 of 462 | 8 | a stream went back | `TestConsumerResumesFromEveryPlaceAroundAPromotion` |
| A trim is not told | 12 of 29 | 2 | the same | `TestResumeFromABranchThatWasPruned` |
| A commit wakes no stream | 19 of 19 | 1 | a consumer never drains | `TestWriteAfterAReadersEmptyCheckWakesIt` |
| A `WATCH` outlives its epoch | 10 of 238 | 5 | not linearizable | `TestWatchMissesNoWriteOnAnotherActive` |
| A lock inversion | 19 of 19 | 1 | the rank check panics | `TestNoConsumerStreamOutlivesItsEpoch` |
| A restarted voter votes at once | 16 of 198 | 18 | a leader lacks a map, or no progress | `TestRestartedVoterDoesNotAcknowledgeADeposedLeader` |
| No floor | 4 of 600, at `0079ad9` | 95 | a leader lacks a map | `TestRestartedVoterSupportsNoLogBehindTheBestReported` |
| A restarted voter votes twice † | **0 of 4,000** | | | `TestRestartedVoterDoesNotVoteTwiceInATerm` |
| A leaving voter counts | 24 of 1,000 | 26 | an entry is committed in two terms | `TestLeavingVoterCompletesNoMajority` |
| The former voters are not asked (rare) | 6 of 4,000 | 622 | the same, or two leaders in a term | `TestRestartedVoterAsksTheFormerVotersUntilTheNextMapIsCommitted` |

## What was missed, and what changed

**Clients alone see too little.** At `0079ad9` the simulator judged writes and reads only by what clients got. A write that was acknowledged too soon is lost only if a crash
follows within one sync. A stale read needs a write on the new active and a read on the old one, of one key, within one lease.

More load would raise those odds, and the cost of every seed. Instead the simulator now looks for the state from which harm can follow (`simulation/audit.go`). Every running member must have synced what any
active counts as saved, and a deposed active must hold back a read that is put through its real gate. It looks every 20 ms and at each new map.

| Bug | Clients alone | With the audit |
|---|---|---|
| The active acknowledges before its sync | 2 of 600 | 16 of 19 |
| A replica does | 2 of 600 | 18 of 19 |
| No lease check on reads | 0 of 600 | 10 of 79 |
| No lease wait | 0 of 600 | 10 of 487 |
| Admitting without requiring | 1 of 600, by a stall that may not be its doing | 11 of 535; 0 of 400 before it also looked at each new map |

**Three focused tests were missing.** Every test of the package `partition` passed with no undo, because they all write one key, and the next write hid the value that was never undone.
The test of the lease wait ran on one clock, and passed with no margin for drift. A `WATCH` across epochs was tested only on real processes.

**One bug was real.** Writing down what the lease assumes showed that holder and granter each took its length from their own `failure-timeout`. A grant now states its length. The old behaviour is in the table.

## Checks that lost their power

**Two bugs had been caught by luck.** One day 2,000 seeds of the family `cluster` missed dirty reads and the missing lease wait. We looked for a commit to blame, but the last build that passed was hardly better.
A [roll call](roll-calls.md) that is not answered holds back a dirty read with all the others. And only some nodes of one seed in three use leases, of 16 ms, which have mostly run out before a failure is noticed.

The family `leases` aims at that state. Every node asks for the longest lease, failures are noticed up to eight times as fast, clients are busier, and every fault leaves the old active running.
Figures are seeds that failed with the bug's own symptom. With no bug planted, 400 seeds of `leases` passed.

| Seeds | No lease wait | Dirty reads |
|---|---|---|
| `cluster`, at `60f148a`, the last build that passed | 1 of 700 | 0 of 700, and 1 with another complaint |
| `cluster`, with the longest lease in two seeds of nine (not kept) | 1 of 200 | 1 of 200 |
| `leases` | 32 of 60 | 20 of 300, and 41 with other complaints |

**One had gained a second defence.** A restart that drops what was left to slew starts the steady clock too early. Since nodes measure a stop by each other's [stopwatches](saved-time.md), that no longer
moves a partition's time on three nodes. A lone node has nobody's, so the test now stops one too. With the bug, its key lives 0.9 s too long.

## Wrong guesses

- We first counted any failing seed as a catch. Seed 73 then "caught" three different lease bugs, each by a cluster that could not elect a controller. A planted bug shifts timing, and the shifted run had met
  something else. The unplanted build passed that seed, so the control alone would not have shown it. Hence the symptom.
- We expected the lease wait to be the easiest to catch. But a lease is half the failure timeout, so when a silent active is replaced it has run out anyway.
- We expected the race test to find the lock inversion. It never takes a consumer's list of ready streams, and the rank check sees only the paths that run.

## Bugs that the simulator cannot meet

Before the write path was rebuilt, a review planted more, and neither the storage packages' tests nor 500 seeds caught any. The simulator replaces the real
host, and its workload is too light and its values too small. Each of the twelve now has a test, in `bugs_host.go` and `bugs_buffers.go`.

| Bug | How a test sees it |
|---|---|
| The real sync of a file, a folder or a new folder's parent does nothing | A test cannot cut the power. But a seccomp filter can make one thread's syncs fail, and only a call that reaches the kernel brings the error back. |
| The clock stops in a suspend | A time namespace shows a child process the clocks as they are after one. |
| The active, or a replica, ignores its journal's backlog | With a disk stalled, 16 MiB of 97 on offer are sent to a replica. With either bug, 64 or more. |
| A large record keeps a link's or a fill's buffer | Test builds overwrite each buffer on release, so the copy fails at once. |
| No bound on unsaved records or on a record's size; a rollback spoils no snapshot | Scripted on one partition. |
| The log is overwritten after a cut | Only by a test of the log itself. We found no way to it through the protocol, where a cut is followed by a branch record, which starts a new chunk. |

The drills' hung worker and wrong clock were planted by a second copy of the overlay code. They are now entries here, and `--build` puts any entry into a real program.

## Still outside

The simulator misses three, which rest on their scripted tests. It gives all nodes one failure timeout. We think that the other two are hidden by a second defence:
a restarted node waits a second before it votes, which is longer than a lease, and a move to a new term covers most forgotten votes. No bug is planted in the runs on real processes.
