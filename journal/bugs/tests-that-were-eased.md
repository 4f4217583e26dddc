# Some tests and rules had been eased after they failed

**Found by** a reading of the history (by a model).

| What was eased | Now |
|---|---|
| 31 clusters of tests had a failure timeout of 2 s, and so met no needless failover. | All have the default again, and the flag is gone. On a busy machine, 26 such tests of `e2e` passed twice each, and 13 of `interop` once. A stall of the machine can fail them, as it can the other tests. |
| `TestHotPathsDoNotAllocate` let half its runs allocate. | It runs without the race detector, and allows less than one allocation in 100 runs. At first it had allowed less than one in each. |
| Two counting clients excuse what they sent 20 ms late, which is a stated limit. | They also fail if that is half of what they sent, so the excuse cannot empty the test. |
| The third independent check did not time slow scripts. | `TestALongScriptIsAnsweredWithinATimeoutOfItsOwnTime` does, on a simulated host, where a script's time is known. |
| It excused a closed connection by any fault since its last answer. | That is right, since a client learns of a restart only when it next sends. Package `check` was looser, and took any fault since the connection's first call. It now has the same rule. |

Two stay, and were read again by someone who had not written them.

- **A calm slows loads for only 0.6 s.** The manual had counted the time to load as part of those 0.6 s a day before the seed failed, so the test had asked for more than was promised.
- **The checker's excuses for pops.** Late pops, pops at the end of a gateway's stop, and replies past `history-age` are each a sentence of P8. The excuse for a refused write that a recovery revives is not. It goes when that known issue does.

**When level 3 was retired,** four more were weakened, and are restored.

- `TestALevel3ClusterOfAnEarlierReleaseIsRefused…` went from three nodes to five after it failed. The cause was [the wait of a bare majority](limit-restarted-voter-waits.md), as status says. It now runs both sizes, and with three requires that reason.
- The test of `Loss.Unfenced`, the check that links between nodes outlast `upgrade --finish`, and the check of what a recalled queue sends had been dropped.

**A second reading of later changes** (by a model that had written none of them).

| Change | Is it as strict? |
|---|---|
| 45a5dfcd, the checks that went with level 3 | Yes, and stricter. Its archive test demands the same, but of a fresher status, which gives the snapshots 8 s more. The failure behind that was never reproduced. |
| 97d51709, bundles | Stricter. Each excuse is a subset of the old one. |
| a4bf7843, `check/turns.go` | **No, on purpose:** it excuses a refusal that failed before, and P8 says so. It has the three changes that its first reader asked for. It is still wider than its cause: any fault counts, even on nodes that the call does not use; a call behind an excused one may be refused early, or on a healthy partition; and nothing bounds how many a run excuses. It cannot hide a wrong answer, since P7 still judges the refusal. |
| 28680abe, the sample in parts | Yes: the same families, seeds, rounds and demands. |
| 30432f59, eb937be8, c869ac0d, four planted bugs left to their tests | For the product, yes, since each has a test that must catch it. That the simulator finds them too is now shown only with `--long`. |
| b056699f, the supervisor that gives up | Yes. The new test demands the same end, after one late crash and three early ones. |
| e9010104 and 1fc90b60, crashes under pops | Stricter: they only add cases, and the two known issues became cases that must hold. |
| ee87178b, `TestAnEmptiedNodeThatIsBeingAddedHoldsUpNobody` | For its name, yes. Its old case, a node that had only lost its vote, held only at level 3. |
| 35dcaff1, `TestOnlyAToolThatLooksForTornTransactionsMayRecover` | Yes. A tool that names no level is refused even just after a newer one has looked. |
| 34512cbb, a scripted gateway's timeout | Yes. The old value, 0, was wrong. |
| 8d2de465 and fce58e4a, end-to-end tests without level 3 | Yes, since 45a5dfcd. What else went was of level 3 alone, and two of them now run at level 4 as well as 5. |
| bc8ca8b4, old disks and a refused write | Stricter: a case is back, and any error became `MOVED`. |

Of the rows under [What no server can prevent](../../docs/limits.md#losses-that-remain), most are such. These five parts are choices, which a server could make otherwise at some cost: closing a client that passes a limit on unfinished requests, where it could skip the request; an element lost because the next gateway is of another release; the count that a script's `PUBLISH` gets; trimming unread changes unless `hold-history` is set; and limited users who use up each other's time. The row on pops also left out the connections that a supervisor cannot keep, which are now a known issue.

The first two are mended: [the request is skipped](shed-client-sent-its-writes-again.md), and [the trails have a fixed layout](../gateway-crashes.md#trails-across-releases). The last three are now [chosen limits](../../docs/limits.md#chosen-limits). None hides a loss. A script's count is too low, but never promises a hearer who is not there. A trim loses no key, comes after a warning, and is told to its consumer, and `hold-history` makes the other choice. A crowded user gets errors that say what happened.

## A third reading

By a model that had written none of these changes. The excuses that it found too wide [have been narrowed](the-checker-excused-too-much.md).

| Eased | Verdict | Now |
|---|---|---|
| 30e6d4c2, preemptions in a calm | An overloaded cluster may refuse, so the old calm was wrong. But the change also spared the last drain, seeds with no calm, and worlds with few preemptions, none of which it had shown to be wrong. | Those have their timing back. An overloaded world gets its three faults under every rule but the calm's, and then a calm as well. |
| bcd2f3f4, one more sale past two old disks | **The old test was right.** The manual said that lost writes are set aside, and piles had made that less true. The extra sale had also loosened `TestAForcedRecoveryFromOldDisksEndsTheFloor`. | A known issue, whose case is the old test. The other tests have their three sales back. |
| bcd2f3f4, a second's wait before a restart | Its 60 ms was more than P6 promises, but the early restart had gone with it. | That runs too: it may take 60 ms off a life, as before, and add the promised 250. |
| 42d0d47d, open loans | The upper bounds, which guard memory, stay. The lower one was eased for a real, harmless fault. | A known issue, with the old bound as its case. That all 20 were once refused is still not traced. |
| a17022a2, three seeds of caches in place of six | None had failed. It only saved time. | Six. |
| d4860c02, a slower sync | Right. But the test's first half asked a read to take 5 ms, which a preempted one did without waiting. | A read must take 40 ms of an 80 ms sync, and the bystander's less. |

| Kept | Is it as strict? |
|---|---|
| The hints | Yes. An order that they suggest is replayed against the record's own model, times and gaps, and they write to nothing that it reads. No test needs that replay, though: `TestAHintIsNoEvidence` passes without it, as the hinted model refuses its wrong reads too. |
| 68f338ef and 08f576eb, a tenth more | **No: the promise was widened,** with a fix that needs it. The rule gives that tenth to every transaction across slots that writes or watches, even if it did not wait. A scripted test holds the narrower case. One that watches is indeed sent as a write. A calm still allows no `UNKNOWN`. |
| 95be7cf8, a hold from the recovery | The old rule was wrong, by [the manual](../../docs/pubsub.md). The new one is narrower for moves, and wider in that any partition's recovery counts. It excuses only an `UNKNOWN` outside a calm, whose effect is still judged. |
| 00a2824f, recoveries and watched keys | Both are in the manual. A fault and a rival are still needed, and P7 judges the refusal. |
| b1e2c696, a slow disk | The old rule was wrong. Any slow disk counts, however slight and on whatever node. It excuses only lateness, of a pop that may have an element. |
| 42d0d47d, `ResetOnHeal` | Yes. The scripted crash lacks the fence that a real successor sets, so the double write was the script's. Only `e2e` tests that fence. |
| 42d0d47d, whole commands and a live seed; bcd2f3f4, a seal and a settled cluster | Yes. Each sets up what its test assumed, and demands the same. |
| a353647f, 886e1397, c2996136, e1dd82b0, 6ec00496, c6d17ba8, ccce2de7 | Yes. They add cases, turn a known issue into a demand, or follow a changed feature as tightly. |
| 92a1baef, the gateway's instructions | Raised on purpose, by 1.0% for pipelines and 1.6% for single commands. The nodes' figures stand. |
| `check/outages.go` | **No, on purpose:** P8 now allows an early refusal. A timeout on any partition since the last calm will do, and so will a connection that had not used this one. It excuses nothing in a calm, and P7 judges the refusal. |
| `strandedLoan`'s seed | Yes. A gateway knows only its seeds and the actives, which the manual now says. |
| The plant `write-passes-reads` | Stricter. The invariant is off only in the planted build, so that the checker must catch it. |
| Two `rare` plants | For the product, yes, since a test must catch each. That the simulator does is shown only with `--long`. |
| The optional first end of a stream | Yes. All that follows is exact, and has an end with its reason. |
| Which seeds get what; starvation | They add cases, but thin the others. The remainders are tied: a gateway's general way always has beats, and large values never meet stopped clocks or a node's general way. |
| `level_test.go` and `workload/messages.go` | Stricter, but for the last messages, which now go to a live node. A removed one owes no answer. |
| The scouts' 2.1 timeouts | Yes. That is the checker's own time, and no verdict is still a failure. |
| The widening search | Yes: the same seeds and symptom. |
| Late lost ids, bare commands among rivals, and earlier parents of branches | The old checks were wrong: P8 names the first, and a bare command at level 5 is a transaction. The first excuses only that one error, after a recorded loss. The second also spares a cluster that only may have been upgraded. The third adds true facts. |

## A fourth reading

By a model that had written none of these changes. It covers those since 83948eb8, and three older ones.

| Not as strict | Was the old one wrong? | What it now lets pass |
|---|---|---|
| `TestRolesSettleWithTwoSlowNodes` | It asked for more than P7 promises, and passed by which node was left out. But it had found a needless error, and the test was changed in place of the product. | Any number of `UNKNOWN`s to that node's direct writers. Today there are three, with slow disks. No known issue's case shows them. |
| The simulator's own faults: an overload, a disaster, and 4 s for a moved or empty node | They are real causes, and the new rule that a failure needs an outage would be wrong without them. | They name no node, so each excuses a failure on **every** partition. They also lift the older rule that an `UNKNOWN` needs a partition which took no other writes. In an overloaded world that lasts for all of the run but its calm. The 4 s were measured on the product, and become 6.5 with the aftermath. P5, lateness and the rules of data still apply. |
| A refusal behind a crossing that succeeded | Yes, by P8. | Little: it needs a whole timeout, a fault on those partitions, and a rival. It does not check that the crossing succeeded, or had the refused call's partition. |
| A bundle's doubt covers all its partitions | Yes. A bundle is one transaction. | A tenth of a timeout |
| A role change lets a pop be sent | Yes. A partition can come back with no change of faults. | A late pop after any change of its partition's entry, even one that only drops a replica |
| Successes behind a wait excuse a quarter of a timeout | Yes. P8 allows for their work. | That quarter for one quick `GET`. At 83948eb8 any success excused everything, so it is still the stricter. |
| 71c5a036, a sweep is refused at once | No. The product changed, as P8 allows. | Only what it does for other calls: one of its partitions must have been out for a timeout, and have timed a call out. |
| `OBJECT` against Valkey (fbfb674a) | Yes for `IDLETIME` in a database that evicts nothing. | Any name from `ENCODING`, and that error wherever Valkey gives a number. Two names are checked by another test. The manual was widened in the same commit, and the differences are real. |
| `TestAShortHistoryNeitherStarvesNorFillsAnArchive` | Yes at first: its load made real gaps. Its second failure has only a likely cause. | Snapshots that take 30 s in place of 22. Its demands on gaps and on the restore stand. |

| Changed | Is it as strict? |
|---|---|
| A hold of 120 s in `two_reboots_test.go` | Yes. Its margins do not depend on the life, and all twelve runs also pass with 60 s. The commit gives no reason. |
| The checker's own tests, with earlier faults and with partitions | Yes. The rules got stricter, so the records that should pass needed causes. Those that should fail still name the same rule. |
| e4682202, a forgotten database counts as lost | Stricter than at 83948eb8, where all partitions did. But the product's own map says which are forgotten. |
| A wall clock's jump is no fault; a gateway's cut names its link | Stricter |
| `lifeLostIn` asks again after a slow reply | Yes. The old one counted a reply's trip as life, and the bounds are the same. |
| `TestARelayedReportIsNoSignOfLifeAfterAProbeOrAVerdict` | Yes, for an upstream that answers. One that is silent now delays the verdict on purpose, and has tests of its own. |
| `TestWhichSlowCopiesAreMembersAndWhichFollow`; the two tests of tails; the standby's pairings | Yes. Each demands the new behaviour as exactly as it did the old. |
| The deleted case of two old disks that outgrow the third | Its successor runs a whole cluster, and must hold. Nothing shows any longer that a log which v0.5.0 has pruned still erases that disk. |
| Two tests that forget the standby first | Yes. They need a trim, which its hold now rightly prevents, and new tests demand that. |
| `TestSetsThatGapsCutOff…` | Stricter. Only a set with a manifest can be taken up, and it now checks the marks too. |
| `TestACacheKeepsToItsMemory…` | Yes. The same shelf and bound, on the kind of cache that still compiles. |
| `TestAGatewaysConsumersCountAgainstItsDescriptors`, the test of TLS through crashes, and the known issues that became tests | Stricter |
| The plant `a-promotion-keeps-the-tail` | Yes. It takes out the same cut. |
| Tests of crowds that skip in plain builds | In CI, yes, since it runs them with `-race`. There are three, and a plain `go test` runs none. The overload test that is said to have got a larger input was not found. |
