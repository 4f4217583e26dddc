package check

import "slices"

// passesLoans is the release whose nodes sweep a lent key as it was before the loan, though the home may have committed.
// The next one mended that (journal/bugs/old-lender-let-a-sweep-pass.md).
const passesLoans = "v0.4.0"

// lentUntil returns when a step was first shown or its writer answered, if that is a crossing, or else zero.
func lentUntil(s step, writer *call) int64 {
	switch {
	case writer == nil || !writer.Crosses || s.gap || s.expired != "" || s.first == nil:
		return 0
	case writer.Fate == answered:
		return min(s.first.got, writer.got)
	}
	return s.first.got
}

// mayHavePassedLoan reports whether a sweep saw a key as it was before a crossing made or removed it, while that crossing
// may have had it on loan.
func (g *precedence) mayHavePassedLoan(s *census, found bool, versions []version) bool {
	for i := len(versions) - 1; i > 0; i-- {
		v := versions[i]
		if v.lentUntil >= s.first.sent && g.at(v.writer).from <= s.last.got && v.exists() != found && versions[i-1].exists() == found {
			return true
		}
		if g.at(v.writer).by < s.first.sent { // so earlier loans had ended
			break
		}
	}
	return false
}

// oldNodeMayHaveSwept reports whether a partition's active may have run passesLoans during a sweep. The actives are the
// nodes that answered the partition's direct calls meanwhile, last before, and first after.
func (k *checker) oldNodeMayHaveSwept(p *partition, s *census) bool {
	var before, after *call
	var around []*call
	for _, c := range p.calls {
		switch {
		case c.Relayed || c.Fate != answered:
		case c.got < s.first.sent:
			if before == nil || c.got > before.got {
				before = c
			}
		case c.sent > s.last.got:
			if after == nil || c.sent < after.sent {
				after = c
			}
		default:
			around = append(around, c)
		}
	}
	return slices.ContainsFunc(append(around, before, after), func(c *call) bool { return c != nil && k.ranOldRelease(c.Node, s) })
}

// ranOldRelease reports whether a node had passesLoans at some time of a sweep.
func (k *checker) ranOldRelease(node string, s *census) (old bool) {
	for _, c := range k.sweeps.releases {
		if c.Node == node && c.sent <= s.last.got {
			old = c.Note == passesLoans || old && c.sent > s.first.sent
		}
	}
	return old
}
