package main

// bugs each take one rule out of the server. Keep anchors short, so that they outlive edits nearby.
var bugs = []bug{
	// Saving.
	{
		name: "active-acks-before-sync", test: "replica/partition.TestWriteWaitsForEveryMembersSync",
		symptom: "P1",
		edits:   []edit{{"replica/partition/lead.go", "min(acked, c.synced())", "acked"}},
	},
	{
		name: "replica-acks-before-sync", test: "replica/partition.TestWriteWaitsForEveryMembersSync",
		symptom: "P1",
		edits: []edit{
			{"replica/partition/intake.go", "c.append(run)", "c.append(run); f.synced()"},
			{"replica/partition/intake.go", "l.synced > f.acked", "l.last.Index > f.acked"},
			{"replica/partition/intake.go", "Ack, l.synced, l.synced", "Ack, l.last.Index, l.last.Index"},
		},
	},
	{
		name: "journal-never-syncs", test: "storage/journal.TestPowerCutsKeepEverySyncedEntryOverManyLaps",
		symptom: "P1 (saved|rollback)",
		edits:   []edit{{"storage/journal/journal.go", "j.file.Sync(); err != nil {\n\t\treturn 0,", "error(nil); err != nil {\n\t\treturn 0,"}},
	},
	{
		name: "trims-without-a-snapshot", test: "storage/keeper.TestRepeatedCrashesLoseNothingAcknowledged",
		symptom: "no progress|P5 progress",
		edits:   []edit{{"replica/partition/files.go", "return NeedSnapshot", "return Free"}},
	},

	// Nothing unsaved escapes.
	{
		name: "streams-unsaved-changes", test: "replica/partition.TestUnsavedWriteEscapesNeitherByReadNorByStream",
		symptom: "P1 saved|P3 branch",
		edits:   []edit{{"replica/partition/stream.go", "c.log.read(next, c.log.saved,", "c.log.read(next, c.log.last.Index,"}},
	},
	{
		name: "dirty-reads", test: "replica/partition.TestUnsavedWriteEscapesNeitherByReadNorByStream",
		symptom: "P6 linearizable",
		edits:   []edit{{"replica/partition/txn.go", "g.saved = g.index <= c.log.saved", "g.saved = true"}},
	},
	{
		name: "no-undo", test: "replica/partition.TestAbandonedWriteIsUndone",
		symptom: "copies:|P2 replay|undo steps",
		edits:   []edit{{"replica/partition/apply.go", "if c.undo {", "if false {"}},
	},
	{
		name:    "moved-for-a-write-that-ran",
		symptom: "P7 refused",
		edits:   []edit{{"front/session/replies.go", "h.changed() && v.Outcome != partition.Lost", "false"}},
	},
	{
		name: "doubt-taken-for-loss", test: "replica/partition.TestDeposedActiveNeverCallsADoubtfulWriteRefused",
		symptom: "P7 refused",
		edits:   []edit{{"replica/partition/gate.go", "Outcome: Unknown", "Outcome: Lost"}},
	},

	// Leases and seals.
	{
		name: "no-lease-check-on-reads", test: "replica/partition.TestActivePausedPastItsLeaseAnswersNothing",
		symptom: "P6",
		edits:   []edit{{"replica/partition/gate.go", "readBy: host.Never", "readBy: 0"}},
	},
	{
		name: "no-lease-wait", test: "replica/partition.TestNewActiveOutwaitsTheLeaseThatItGranted",
		symptom: "P6",
		edits:   []edit{{"replica/partition/lead.go", "t.Now < c.grantedUntil", "false"}},
	},
	{
		name: "restart-forgets-leases", test: "replica/partition.TestRestartedCopyOutwaitsLeasesOfItsEarlierBoot",
		odds:  unseen,
		edits: []edit{{"replica/partition/copy.go", "env.grantEnd(boot)", "0"}},
	},
	{
		name: "no-drift-margin", test: "replica/partition.TestLeaseOfASlowClockIsOutwaited",
		symptom: "P6", odds: rare,
		edits: []edit{{"replica/partition/copy.go", " + lease/16", ""}},
	},
	{
		name: "holder-sets-the-lease", test: "replica/partition.TestLeaseIsNoLongerThanItsGranterWaits",
		odds:  unseen,
		edits: []edit{{"replica/partition/lead.go", "min(granted, c.env.Lease)", "c.env.Lease"}},
	},
	{
		name: "no-seal", test: "replica/partition.TestSealedCopyHelpsNoEarlierEpoch",
		symptom: "P1|was sent record", odds: rare,
		edits: []edit{{"replica/partition/intake.go", "epoch < c.seal ||", "epoch < c.seal && c.lead != nil ||"}},
	},
	{
		name: "serves-after-handing-over", test: "replica/partition.TestActiveThatHandedBackServesOnlyUnderALaterEpoch",
		symptom: "P6", odds: rare,
		edits: []edit{
			{"replica/partition/lead.go", "!l.leaseLost && l.successor == partmap.Member{}", "!l.leaseLost"},
			{"replica/partition/txn.go", "|| l.successor != partmap.Member{}", "|| false && l.successor != partmap.Member{}"},
		},
	},

	// Members.
	{
		name:    "no-boot-id",
		symptom: "P1|P4",
		edits:   []edit{{"node/node.go", "partmap.BootID(h.Random() | 1)", "1"}},
	},
	{
		name: "active-ignores-boot-ids", test: "replica/partition.TestRestartedNodeIsNotTheMemberThatItWas",
		symptom: "no progress",
		edits:   []edit{{"replica/partition/follower.go", "if f.Member == from {", "if f.Member = from; true {"}},
	},
	{
		name: "admits-without-requiring", test: "replica/partition.TestProposedCopyStaysRequiredUntilALaterEpoch",
		symptom: "P1",
		edits:   []edit{{"replica/partition/lead.go", "c.log.last.Index, append(l.required, f)", "c.log.last.Index, l.required"}},
	},
	{
		name: "recovers-on-one-answer", test: "control/controller.TestRecoveryPolicy",
		symptom: "P1 (saved|rollback)", odds: rare,
		edits: []edit{{"control/controller/recovery.go", "sound < 2", "sound < 1"}},
	},
	{
		name: "recovers-from-the-shortest-log", test: "control/controller.TestRecoveryPolicy",
		symptom: "P1 (saved|rollback)",
		edits:   []edit{{"control/controller/recovery.go", "cmp.Compare(a.Index, b.Index)", "cmp.Compare(b.Index, a.Index)"}},
	},

	// Streams, watches and locks.
	{
		name: "no-epoch-check-on-stream-reads", test: "replica/partition.TestNoConsumerStreamOutlivesItsEpoch",
		symptom: "P3 (branch|lingering)",
		edits:   []edit{{"replica/partition/stream.go", "s.copy.leads(s.epoch) == nil", "false"}},
	},
	{
		name: "no-rollback", test: "replica/partition.TestConsumerResumesFromEveryPlaceAroundAPromotion",
		symptom: "P2 sequence",
		edits:   []edit{{"replica/partition/stream.go", "o.Rollback = Diverged", ""}},
	},
	{
		name: "trim-is-not-told", test: "replica/partition.TestResumeFromABranchThatWasPruned",
		symptom: "P2 sequence",
		edits:   []edit{{"replica/partition/stream.go", "o.Rollback = Trimmed", ""}},
	},
	{
		name: "commit-wakes-no-stream", test: "replica/partition.TestWriteAfterAReadersEmptyCheckWakesIt",
		symptom: "P5 progress",
		edits:   []edit{{"replica/partition/lead.go", "range c.streams {", "range c.streams[:0] {"}},
	},
	{
		name: "watch-outlives-its-epoch", test: "replica/partition.TestWatchMissesNoWriteOnAnotherActive",
		symptom: "P6 linearizable",
		edits:   []edit{{"replica/partition/watch.go", "w.lead != t.lead || t.lead.watches", "w.lead.watches"}},
	},
	{
		name: "lock-inversion", test: "replica/partition.TestNoConsumerStreamOutlivesItsEpoch",
		symptom: "lock order",
		edits:   []edit{{"replica/partition/ready.go", "clear(r.items)", "for _, item := range r.items { if s, ok := any(item).(*Stream); ok { s.Check() } }"}},
	},

	// Votes.
	{
		name: "restarted-voter-votes-at-once", family: "votes", test: "control/consensus.TestRestartedVoterDoesNotAcknowledgeADeposedLeader",
		symptom: "raft:",
		edits:   []edit{{"control/consensus/rejoin.go", "g.bootAt = true, now", "g.bootAt = false, now"}},
	},
	{
		name: "no-floor", family: "votes", test: "control/consensus.TestRestartedVoterSupportsNoLogBehindTheBestReported",
		symptom: "raft:",
		edits:   []edit{{"control/consensus/rejoin.go", "g.floor = s.Last", ""}},
	},
	{
		name: "leaving-voter-counts", family: "membership", test: "control/consensus.TestLeavingVoterCompletesNoMajority",
		symptom: "raft:",
		edits:   []edit{{"control/consensus/group.go", "if g.asksLeaver(m) {", "if false {"}},
	},
	{
		name: "former-voters-not-asked", family: "membership", test: "control/consensus.TestRestartedVoterAsksTheFormerVotersUntilTheNextMapIsCommitted",
		symptom: "raft:", odds: rare,
		edits: []edit{{"control/consensus/voters.go", "return without(v.IDs, v.Added)", "return v.IDs"}},
	},
	{
		name: "restarted-voter-votes-twice", family: "votes", test: "control/consensus.TestRestartedVoterDoesNotVoteTwiceInATerm",
		odds:  unseen,
		edits: []edit{{"control/consensus/rejoin.go", "g.spent = max(g.moveTo, term), term", "g.spent = g.moveTo, 0"}},
	},
}
