package check

import (
	"cmp"
	"slices"
	"sort"
)

// checkWrites checks what needs no search: a mark ties a call to its change.
func (k *checker) checkWrites(p *partition) {
	var saved, epochs floor
	actives := map[string]*call{} // by branch
	served := func(branch string, c *call) {
		if other := cmp.Or(actives[branch], c); other.Node != c.Node {
			k.violate(RuleOneActive, "partition %d: two nodes served branch %s", p.id, branch).by(other, c)
		} else {
			actives[branch] = other
		}
	}
	seen := p.branchesSeen()
	for _, c := range p.calls {
		switch change := p.marks[c.Mark]; {
		case change == nil:
		case c.Fate == refused && !p.afterLoss(c) && k.revived(p, change):
		case c.Fate == refused:
			k.violate(RuleRefused, "partition %d: a refused write is in the stream", p.id).by(c, change.first)
		case c.Fate == answered && change.Seq > 0:
			if saved.add(p, c, change.Seq); !c.Relayed && !k.mayBeForwarded(c) && seen[change.branch] <= c.sent {
				served(change.branch, c)
			}
		}
	}
	for _, d := range p.deliveries {
		saved.add(p, d.call, d.Seq)
	}
	byEpoch := map[int64]view{}
	for _, v := range p.views {
		served(v.branch(), v.call)
		saved.add(p, v.call, v.Saved)
		epochs.add(p, v.call, v.Epoch)
		if other, ok := byEpoch[v.Epoch]; ok && other.branch() != v.branch() && p.afterLoss(other.call) && p.afterLoss(v.call) {
			k.violate(RuleOneActive, "partition %d: epoch %d has two branches", p.id, v.Epoch).by(other.call, v.call)
		}
		byEpoch[v.Epoch] = v
	}
	saved.seal()
	epochs.seal()
	for _, v := range p.views {
		if f := saved.at(v.sent); f.value > v.Saved {
			k.violate(RuleSaved, "partition %d: change %d was saved, but later only %d was", p.id, f.value, v.Saved).by(f.call, v.call)
		}
		if f := epochs.at(v.sent); f.value > v.Epoch {
			k.violate(RuleOneActive, "partition %d: epoch %d served after epoch %d", p.id, v.Epoch, f.value).by(f.call, v.call)
		}
	}
}

// revived reports whether a change is among Options.Revived. A snapshot does not say which change wrote a value.
func (k *checker) revived(p *partition, change *logged) bool {
	return slices.ContainsFunc(k.Revived, func(r Revival) bool {
		return r.Partition == p.id && (change.Seq == 0 || r.After < change.Seq && change.Seq <= r.Through)
	})
}

// floor gives the highest value that any reply had shown by a given time.
type floor []fact

type fact struct {
	*call
	at, value int64
}

func (f *floor) add(p *partition, c *call, value int64) {
	if p.afterLoss(c) {
		*f = append(*f, fact{c, c.got, value})
	}
}

func (f floor) seal() {
	slices.SortStableFunc(f, func(a, b fact) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(f); i++ {
		if f[i].value <= f[i-1].value {
			f[i].call, f[i].value = f[i-1].call, f[i-1].value
		}
	}
}

func (f floor) at(t int64) fact {
	if i := sort.Search(len(f), func(i int) bool { return f[i].at >= t }); i > 0 {
		return f[i-1]
	}
	return fact{}
}
