package across

import (
	"fmt"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

var errTooWide = fmt.Sprintf("ERR a transaction's keys may be in at most %d partitions", once.MaxPartitions)

// plan divides a transaction among its partitions.
type plan struct {
	home    share
	lenders []*share
	// declared is the keys that its scripts may use, or nil if it has none.
	declared map[string]bool
}

// share is one partition's part of a plan.
type share struct {
	partition record.PartitionID
	claim
	steps []int // the places in the job of those that use only its keys
	// standsIn says that it is the source of a move, whose removal it tries (move.go).
	standsIn bool
}

// locked returns the keys that nobody else may use meanwhile. Some may be there twice.
func (c *claim) locked() [][]byte {
	keys := slices.Clip(c.keys)
	for _, w := range c.watches {
		keys = append(keys, w.Key)
	}
	return keys
}

func slotsOf(keys [][]byte) []int {
	slots := make([]int, len(keys))
	for i, key := range keys {
		slots[i] = resp.Slot(key)
	}
	return slots
}

// divide fills the plan, or returns the error that is the transaction's reply.
func (p *plan) divide(req *Request, partitionOf func(slot int) record.PartitionID) (failure string) {
	p.home.partition = req.Copy.ID()
	shareOf := func(key []byte) *share { return p.shareOf(partitionOf(resp.Slot(key))) }
	seen := map[string]bool{}
	for i, st := range req.Job.Steps {
		if st.BadKeys != "" || st.Spec.Scope != command.Keyed && st.Spec.Scope != command.Script {
			continue
		}
		var shares []*share
		for key := range st.Spec.Keys(st.Args) {
			if len(key) > store.MaxKeyBytes {
				return command.ErrTextKeyTooLong
			}
			s := shareOf(key)
			if s == nil {
				return errTooWide
			}
			if !slices.Contains(shares, s) {
				shares = append(shares, s)
			}
			if !seen[string(key)] {
				seen[string(key)], s.keys = true, append(s.keys, key)
			}
		}
		if p.addStep(i, st, shares); len(shares) > 1 && isMove(st.Spec) { // which in one partition adds nothing
			shareOf(st.Args[2]).class = admit.Grow
		}
	}
	for _, w := range req.Watches {
		s := shareOf(w.Key)
		if s == nil {
			return errTooWide
		}
		s.watches = append(s.watches, w)
	}
	for _, s := range p.lenders {
		if s.byValue {
			s.steps = nil
		}
		for _, i := range s.steps {
			s.tried = append(s.tried, req.Job.Steps[i])
		}
	}
	if removal := removalOf(&req.Job); removal != nil && len(p.lenders) == 1 && p.home.hasDestination(req.Job.Steps[0]) {
		s := p.lenders[0]
		s.byValue, s.standsIn, s.tried, s.class = false, true, removal, admit.Change
	}
	return ""
}

// isMove reports whether a command takes data from its first key to its second.
func isMove(s *command.Spec) bool {
	return s.Name == "rename" || s.Name == "renamenx" || s.Name == "smove"
}

// shareOf returns nil if there would be too many.
func (p *plan) shareOf(id record.PartitionID) *share {
	if id == p.home.partition {
		return &p.home
	}
	if i := slices.IndexFunc(p.lenders, func(s *share) bool { return s.partition == id }); i >= 0 {
		return p.lenders[i]
	}
	if len(p.lenders)+1 == once.MaxPartitions {
		return nil
	}
	p.lenders = append(p.lenders, &share{partition: id, claim: claim{class: admit.Delete}})
	return p.lenders[len(p.lenders)-1]
}

func (p *plan) addStep(i int, st exec.Step, shares []*share) {
	isScript := st.Spec.Scope == command.Script
	for _, s := range shares {
		s.class, s.steps = max(s.class, exec.ClassOf(st.Spec)), append(s.steps, i)
		s.byValue = s.byValue || isScript || len(shares) > 1
	}
	if !isScript {
		return
	}
	if p.declared == nil {
		p.declared = map[string]bool{}
	}
	for key := range st.Spec.Keys(st.Args) {
		p.declared[string(key)] = true
	}
}
