package check

import (
	"slices"
)

func (k *checker) followRollback(s *stream, e StreamEvent, fail func(Rule, string)) {
	k.report.Rollbacks++
	r := s.request
	wholesale := e.Reason == "trimmed" || e.Reason == "unsupported" || r.resync || r.from == "SNAPSHOT"
	switch {
	case s.last != s.call:
		fail(RuleSequence, "it did not come first")
	case e.Reason == "diverged" && !s.partition.mayHaveCut(r.at.Branch):
		fail(RuleRollback, "saved changes left history, with no restore or forced recovery")
	case e.Reason != "diverged" && e.Reason != "trimmed" && (e.Reason != "requested" || !wholesale) && (e.Reason != "unsupported" || r.accepts("overwrite")):
		fail(RuleRollback, "it gives no valid reason")
	case wholesale && e.Seq != 0, r.from != "SNAPSHOT" && e.Seq != s.seq:
		fail(RuleSequence, "it is not where the stream starts")
	case e.Seq > 0 && !s.keeps(e.Seq):
		fail(RuleBranch, "it keeps changes of an abandoned branch")
	}
	if s.seq, s.phase = e.Seq, rolledBack; wholesale {
		s.phase = snapshotDue
	}
}

// keeps reports whether the consumer's changes up to seq are still history, by
// the branch of its position or by one that it knew to hold them.
func (s *stream) keeps(seq int64) bool {
	held, known := newLineage(s.Log), newLineage(s.request.known)
	return held.holds(Position{s.request.at.Branch, seq}, 0) || slices.ContainsFunc(s.request.known, func(b Position) bool {
		return known.holds(Position{b.Branch, seq}, 0) && held.holds(Position{b.Branch, seq}, 0)
	})
}

func (k *checker) followSnapshot(s *stream, c *call, e StreamEvent, fail func(Rule, string)) {
	if e.Kind == "snapshot-begin" {
		if s.phase == inSnapshot || s.phase == flowing || s.phase != snapshotDue && s.seq != 0 {
			fail(RuleSnapshot, "no rollback to 0 came before it")
		}
		s.phase, s.snapshot = inSnapshot, &snapshot{Position: e.Position, stream: s, groups: map[string]keyspace{}}
		return
	}
	if s.phase != inSnapshot || e.Position != s.snapshot.Position {
		fail(RuleSnapshot, "no snapshot began at this position")
		return
	}
	for _, change := range e.Changes {
		tag := Tag(change.Key)
		before := s.snapshot.groups[tag]
		after, err := before.apply(change)
		more := change.Op == "patch" || change.Op == "touch-fields" && s.request.accepts(change.Op)
		if err != nil || change.Seq != 0 || !more && (change.Op != "put" || before.get(change.Key).exists()) {
			fail(RuleSnapshot, "it is not one put for each key, and patches: see "+show(change.Key))
		}
		s.snapshot.groups[tag] = after
	}
	if e.Kind == "snapshot-end" {
		s.snapshot.call = c
		s.partition.snapshots = append(s.partition.snapshots, s.snapshot)
		s.seq, s.phase = e.Seq, flowing
	}
}
