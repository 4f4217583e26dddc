# Open bugs

Worst first, in the order of [the manual's list](../docs/known-issues.md), which has each one's trigger and remedy. A case is expected to fail, and `scripts/known-issues` runs it. One that ends in `.py` is in `e2e/known`, and `…X` is the Go test whose name starts with `TestKnownIssueX`. Where there is none, only the file that is named, or a reading of the code, shows the bug.

"In part" means that a fix removed some of it. It does not mean that the rest was tried. [A second reading](second-reading-of-open-bugs.md) says that for many of them, and names fixes that are left. For the others the last column goes by the journal.

| Bug | Case | Has a fix been tried? |
|---|---|---|
| **Lost or repeated writes** | | |
| A pop that gets `UNKNOWN` loses its element | `pop_in_doubt_loses_its_element.py` | [Yes](bugs/a-pop-in-doubt-loses-its-element.md); it lost more in silence |
| So does a crash with no supervisor | `…AnElementIsLostWithItsGateway` | In part: the supervisor |
| So does a crash under a CBC cipher, or three quick ones | `supervised/crash_loses_*.py`, `supervised/three_quick_*.py` | No; [other TLS is kept](bugs/a-crash-closed-connections-with-tls.md) |
| Celery drops a job, and exits, in a long outage | `celery_drops_a_job_in_an_outage.py`, `celery_exits_in_an_outage.py` | [In part](bugs/celery-dropped-a-job-in-an-outage.md) |
| A pop is answered after the timeout | `…APopOnItsWay`, `…ASlowPop` | [Proved](bugs/pop-sent-into-an-outage.md) for an outage; no for a slow link |
| A pipeline's work outlasts its client | `…APipelineOfTransactions` | [In part](deadlines.md) |
| A stop cuts a pipeline that has a gap, or trickles | `…ADrainCutsAPipeline` (two) | [For a gap](bugs/open-a-stop-cuts-a-pipeline-with-a-gap.md); it half worked, and was not kept |
| A connection that has written is closed for memory | `…AConnectionThatHasWritten` | [In part](bugs/oversized-request-repeated-earlier-writes.md) |
| A promotion loses writes, and the old primary serves on | `both_regions_sell_a_seat.py` | No; a switchover is not built |
| A full disk or a limit on age trims those writes before they are listed | `age_trims_a_promotions_lost_writes.py` | [In part](bugs/a-budget-trimmed-a-promotions-lost-writes.md); the rest is a choice |
| One partition's outage stops a standby's mark | `one_partition_stops_a_standbys_mark.py` | [Proved](bugs/a-slow-node-aged-the-mark.md) for the primary; no for the standby |
| A standby falls behind at half its link | `keepup/standby_falls_behind_at_half_its_link.py` | A trial patch reached 56% of the link, from 44% |
| A nearly full standby needs a swap, and overfills | `standby_needs_a_swap_and_overfills.py` | [In part](bugs/a-new-standby-overfilled-its-nodes.md) |
| Two old disks lose writes | `…TwoDisksFromAMomentAgo` | [Yes](bugs/limit-two-old-disks.md) |
| Old disks under most voters, a lone node or a clone | `lone_voters_old_disk.py`, `clone_out_of_reach.py` | [Argued](bugs/limit-clones-and-lone-disks.md) |
| A cut at damage or a mark on a full disk sets nothing aside | `…ASalvageOnAFullDisk` | [In part](bugs/salvage-erased-what-followed-the-damage.md) |
| A recovery or promotion drops a message | `…ARecoveryDropsAMessage` | [Argued](bugs/recovered-home-dropped-waiting-mail.md) |
| Keys expire early after a pause that stopped a clock | `…APowerCutRightAfterALongPause`; none for a clock that is behind | [In part](bugs/a-power-cut-after-a-pause-ended-holds-early.md) |
| A jump of Redis's clock, or a policy that is changed back, goes unnoticed | `archive/moment_misses_a_policy_*.py`; none for imports | [In part](bugs/moving-checked-one-shards-clock.md) |
| Unread changes are trimmed | `budget_trims_*.py`, in `consumers` and `archive` | No; a choice |
| Writes are saved on two copies while one is replaced | `write_is_saved_on_two_copies.py` | No; a choice |
| **Wrong answers** | | |
| Times differ across partitions and loans | `…TimeGoesBack`, `…ASlowLinkHides`, `…ALentKeysNewID`, `…ALargeBusyKeysIdle` | In part |
| Wrong clocks shift lives | `…OfTwoClocks`, `…ADateThatWasGiven`; none for corrections or the regions' drift | [In part](clocks.md) |
| Stale reads with `read-leases` | `…WithReadLeases` | [Off by default](roll-calls.md) |
| An `expire` follows later deletes on a full disk | `…ADeleteThatHasRoom` | Yes |
| `PUBLISH` counts too few | `script_counts_no_far_subscriber.py`, `…AFrozenGatewaysSubscriber`, `…ATransactionKeepsItsOwnCount` | In part |
| A read passes a subscription | `…AReadPasses` (two), `supervised/script_flush_*.py` | [In part](bugs/a-handover-split-one-server-in-two.md) |
| An undeclared key or a flush is invalidated after the reply | `…AScriptsUndeclaredKey` | [In part](bugs/some-writes-pass-their-invalidations.md) |
| A gateway that goes back keeps a cache stale | none | No |
| Level 4 tears bare commands, and leaves large writes in doubt | `…AtLevel4` | Fixed at level 5 |
| Tokens are higher on the old primary with no name, or in a new database | `new_database_has_higher_tokens_*.py` | [In part](bugs/an-old-primary-gave-higher-tokens.md) |
| A moment without an archive is uneven | `archive/busy_moment_*.py` | [Yes](bugs/open-moment-without-an-archive-follows-clocks.md) |
| **Access** | | |
| A word's hash is guessed freely; guesses block other passwords | `hashed_word_is_guessed_freely.py`, `guesses_block_right_password.py` | [Yes](bugs/long-phrases-were-guessed-freely.md) |
| A password travels in the clear | `access/password_travels_in_the_clear.py` | [Argued](bugs/tls-was-off-by-default.md) |
| A limited user takes resources, or passes for a gateway | `access/limited_users_share_a_cluster.py`, `…AnyUserHoldsUp` | [In part](bugs/limit-any-user-passes-for-a-gateway.md) |
| A deleted value outlasts `history-age` | `access/deleted_value_*.py`, `…ADeletedValueStays` (two) | [In part](bugs/limit-deleted-values-out-of-reach.md) |
| The audit trail misnames two operations | `access/flush_is_logged_*.py` | [In part](bugs/a-databases-flush-left-no-trail.md) |
| A gateway's `ACL LOG` lacks a script's key | `…AGatewaysAuditLogLacksTheKey` | [Yes](bugs/acl-log-was-unreadable-or-lacked-a-key.md); it was undone |
| A gateway of v0.4.0 hands over scripts with no owners | none | No |
| **Outages and delays** | | |
| A fill hangs for a rebalance, with no spare, or from the only copy | `…AMoveWaitsForAFill` | [In part](bugs/stuck-fill-kept-a-partition-out.md#while-the-partition-serves) |
| A slow node that cannot take the writes falls behind, and is then needed | `…ANodeThatCannotTakeTheWrites` | [In part](bugs/a-slow-node-was-left-behind-and-then-needed.md): the others follow |
| A copy that is slow or has no room holds up a drain, if no node is spare | `…WithNoSpareADrainWaits` | [In part](bugs/a-short-disk-flapped-roles-and-gave-history-up.md#a-drain-never-ended); the rest is a choice |
| A one-way cut leaves writes in doubt | `scale/one_way_cut_*.py` | [No](bugs/open-a-one-way-cut-leaves-writes-in-doubt.md) |
| A burst fails a live node over | `burst_fails_a_live_node_over.py` | [Yes](pulse.md) |
| Restarts beside dead voters stop the cluster | `two_of_three_restart_beside_a_dead_node.py`, `restart_stops_a_bare_majority.py` | Yes |
| Starved large clusters are slow, and change controller | `…AStreamWaitsOverFive`, `…StarvedNodesKeepChanging` | [Yes](fleet.md) |
| There, a dead controller's partitions wait | `scale/starved_controller_*.py` | [In part](lag.md): 13 to 20 s, from over 50 |
| A half-starved node is never found slow | `…ANodeWhoseWorkersAlone` | Yes |
| A slow active that is left out leaves direct writes in doubt | `…ASlowActiveThatIsLeftOut` | [No](bugs/two-slow-nodes-were-admitted-and-dropped-for-ever.md) |
| Direct clients wait for a frozen node | `frozen_node_holds_a_direct_client.py` | No |
| **Needless errors** | | |
| A node that stalls, starves or gets over five times slower leaves writes in doubt | `…ANodeThatSuddenlyGetsSlow`, `…ARollingRestart` | [Yes](many-links.md), and [in part](bugs/a-node-that-slowed-left-its-queue-in-doubt.md#what-is-left) |
| So do slow syncs, or a late start | `slow_syncs_leave_plain_writes_in_doubt.py`, `late_write_meets_a_young_script.py`, `…AWriteThatIsOnlySlow`, `…ATransactionWhoseSaves` | [Yes](bugs/late-write-met-a-young-script.md) |
| Scripts and large reads time out | `scripts_outlast_the_timeout.py`, `large_mgets_time_out.py` | Yes |
| Messages wait behind slow work | `a_message_keeps_writes_behind_a_burst.py`, `…MailWaitsBehind` | In part |
| Transactions that borrow one key are refused | `…TransactionsThatBorrowOneLargeKey` | [In part](shared-loans.md) |
| Large bare commands are refused together | `large_bare_commands_are_refused_together.py` | [In part](bugs/a-large-bare-command-never-ran.md) |
| A bundle's slow members fail together | `slow_commands_in_a_bundle_fail_together.py` | [In part](bugs/a-bundle-outlasted-the-timeout.md) |
| Batches pass for a flood, and dead links for a crowd | `…GatewaysThatLostPower`; none for the first | In part, for [the first](bugs/a-batch-was-taken-for-a-flood.md) and [the second](bugs/closed-links-made-a-crowd.md) |
| Unread replies cost refusals or doubt | `…AWriteWhoseLongReply` | No; [a fix's price](bugs/shed-client-sent-its-writes-again.md) |
| A transaction that has waited meets an outage | `…ATransactionThatWaitsForItsTurn` | [Yes](rivals-and-faults.md) |
| An evicted id leaves a write in doubt | `…AWriteWhoseIDWasEvicted` | [Argued](bugs/lanes-evicted-live-ids.md): it needs a format |
| A bare write in doubt holds up healthy partitions | `…ABareWriteInDoubt` | [In part](many-links.md#a-bare-write-in-doubt) |
| Stuck partitions hold back large writes | `stuck_partition_holds_back_large_writes.py` | No |
| **Stalls and closed connections** | | |
| Clients that do not read stop large pops | `…ClientsThatDoNotRead` | In part |
| A handover closes TLS, and a crash subscribers | `supervised/handover_closes_tls.py`, `supervised/crash_closes_*.py` | No |
| A first `SUBSCRIBE` is closed in an outage | `first_subscribe_goes_unanswered.py` | Yes |
| A gateway that is short of descriptors stalls | none | [In part](bugs/consumers-used-up-a-gateways-descriptors.md) |
| An early `SIGHUP` kills a gateway | `supervised/early_hangup_*.py` | [In part](bugs/hangup-killed-a-starting-gateway.md); Go unblocks the signal before any code can take it |
| **Memory and disks** | | |
| A snapshot keeps what is popped from a long list | `…ASnapshotOfALongQueue` | [In part](bugs/a-snapshot-kept-old-values-without-limit.md) |
| Subscriptions outgrow a small node | `memory/subscriptions_outgrow_a_small_node.py` | No |
| A fill outruns its copy's applying | `…ARecoveredFollowerTakesAll` | [In part](bugs/a-slow-follower-passed-its-memory-limit.md#records-that-it-had-not-applied) |
| Fills of huge values outgrow a small node | `fills_of_huge_values_outgrow_a_small_node.py` | Yes |
| A burst of loans gets `OOM` | `…ABurstOfLoans` | [Yes](bugs/open-a-burst-of-loans-is-refused.md) |
| A dead gateway's replies crowd a node | `crowded_node_refuses_a_long_reply.py` | In part |
| A node with a full disk stays out | `starved_node_needs_half_deleted.py`, `…AVoterWithNoRoom`, `…AQuotaThatLeaves` | In part |
| **Consumers and tools** | | |
| Each client holds a large change | `consumers/each_client_holds_a_large_change.py` | In part |
| Old consumers get whole bitmaps, or stop at a stream | `whole_bitmap_for_each_bit.py`, `consumers/redis_stream_*.py` | [Argued](bugs/consumer-stopped-at-an-unsupported-change.md) |
| A failing sink gets a list as one batch | `…ASinkThatKeepsFailing` | No |
| A stream is silent for a dead node's history | `…AStreamIsSilent` | No; a choice |
| An archive's lost marks pass for good | `archive/marks_outlive_*.py` | [In part](bugs/marks-outlived-a-damaged-object.md) |
| An old archiver stops marking | none | [Argued](bugs/an-archiver-outlasted-an-upgrade.md); later ones exit |
| A promotion rewinds names, and failing back copies all | `promotion_rewinds_a_name.py` | [No](standby.md#what-is-left) |
| **Speed** | | |
| An archive leaves its link idle | `keepup/archive_leaves_its_link_idle.py` | A trial with 64 readers was quicker, in nearly three times the memory |
| A few nodes send a whole rebuild | `scale/a_few_nodes_*.py` | No |
| [Targets are missed](../docs/performance.md) | none | Yes |
| **Unlike Valkey** | | |
| A dumped stream crashes another server | `dump_misleads_an_older_server.py` | Only for [the way back](bugs/the-way-back-sent-newer-redis-a-bad-stream.md) |
| A large forwarded write is refused | `large_reply_to_a_*.py` | Yes |
| Powers, and lengths of tables with holes, differ | `power_differs_from_valkey.py`, `length_of_a_list_with_holes.py` | In part |
| A read that waits ignores `NO-TOUCH` | `…AReadThatWaitsIgnores` | [In part](bugs/options-about-uses-were-ignored.md) |
| A filter and some figures are missing | `client_kill_refuses_maxage.py`; none for the rest | No |
| **[Not traced](../docs/known-issues.md#not-traced)** | none | No |

The other cases in `e2e/known` show [limits](../docs/limits.md). Not all of those have a proof that no fix is possible.
