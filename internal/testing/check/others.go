package check

import (
	"cmp"
	"slices"
)

// Beside a real load, nearly all that a stream delivers is about other people's keys, and would not fit in a record. So a
// recorder may keep only which sequences those changes had. The checker still sees every gap, repeat and rollback,
// and all of its own keys.

// opOthers stands for whole transactions on other people's keys. Its value is how many changes they had.
const opOthers = "others"

// span is how many sequences a change stands for.
func (c Change) span() int64 {
	if n, ok := c.Value.(int64); ok && c.Op == opOthers {
		return n
	}
	return 1
}

func (c Change) end() int64 { return c.Seq + c.span() - 1 }

// Condense drops from a reply to CHANGES.READ what it says of keys that are not the caller's own. It leaves whatever is
// malformed or out of sequence as it is, for the checker to find.
func Condense(reply any, own func(key string) bool) {
	events, err := ParseRead(reply)
	if err != nil {
		return
	}
	for i, e := range events {
		if len(e.Changes) == 0 {
			continue
		}
		detail := &reply.([]any)[i].([]any)[4]
		kept := []any{}
		var run []any // the last of kept, if that is of opOthers
		for raw, rest := (*detail).([]any), e.Changes; len(rest) > 0; {
			n := 1 + slices.IndexFunc(rest, func(c Change) bool { return c.Last })
			first, count := rest[0].Seq, int64(n)
			switch {
			case n == 0 || slices.ContainsFunc(rest[:n], func(c Change) bool { return c.Op == "clear" || own(c.Key) }),
				e.Kind == "changes" && !consecutive(rest[:n]):
				n = cmp.Or(n, len(rest))
				kept, run = append(kept, raw[:n]...), nil
			case e.Kind == "snapshot":
			case run != nil && run[0].(int64)+run[4].(int64) == first:
				run[4] = run[4].(int64) + count
			default:
				run = []any{first, opOthers, "", "none", count, int64(0), int64(0), int64(1)}
				kept = append(kept, run)
			}
			raw, rest = raw[n:], rest[n:]
		}
		*detail = kept
	}
}

func consecutive(changes []Change) bool {
	for i, c := range changes {
		if c.Seq != changes[0].Seq+int64(i) {
			return false
		}
	}
	return true
}

// others is the stretches of a partition's history that some consumer saw to be other people's.
type others []*logged

// merge sorts the stretches and joins those that touch.
func (o *others) merge() {
	slices.SortStableFunc(*o, func(a, b *logged) int { return cmp.Compare(a.Seq, b.Seq) })
	var merged others
	for _, c := range *o {
		if n := len(merged) - 1; n >= 0 && c.Seq <= merged[n].end()+1 {
			merged[n].Value = max(merged[n].end(), c.end()) - merged[n].Seq + 1
		} else {
			merged = append(merged, c)
		}
	}
	*o = merged
}

// find returns the merged stretch that has a sequence, or nil.
func (o others) find(seq int64) *logged {
	i, _ := slices.BinarySearchFunc(o, seq, func(c *logged, seq int64) int { return cmp.Compare(c.end(), seq) })
	if i < len(o) && o[i].Seq <= seq {
		return o[i]
	}
	return nil
}

func (k *checker) compareOthers(p *partition, seqs []int64) {
	p.others.merge()
	for _, seq := range seqs {
		if other := p.others.find(seq); other != nil {
			k.violate(RuleAgreement, "partition %d: one consumer got %+v, another a change of some other key", p.id, p.changes[seq].Change).
				by(p.changes[seq].first, other.first)
			return
		}
	}
}
