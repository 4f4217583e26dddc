package across

import (
	"iter"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// plan divides a transaction among its partitions.
type plan struct {
	home    share
	lenders []*share
	// steps is the job's, but with pieces in place of those that are split (pieces.go).
	steps  []exec.Step
	splits []split
	// declared is the keys that its scripts may use, or nil if it has none.
	declared map[string]bool
}

// share is one partition's part of a plan.
type share struct {
	usage
	partition record.PartitionID
	claim
	steps []int      // the places in the plan of those that it tries
	use   ledger.Use // for which it is staked, if it is a lender's
	// standsIn says that it is the source of a move, whose removal it tries (move.go).
	standsIn bool
	// reservesNothing says that its active is too old to be asked for room.
	reservesNothing bool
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

// divide fills the plan, or returns the error that is the transaction's reply. The commands on some keys are not to be tried.
func (p *plan) divide(req *Request, partitionOf func(slot int) record.PartitionID, untried []string) (failure string) {
	*p = plan{home: share{partition: req.Copy.ID()}}
	owners, shares := map[string]*share{}, map[record.PartitionID]*share{p.home.partition: &p.home}
	shareOf := func(key []byte) *share {
		id := partitionOf(resp.Slot(key))
		if shares[id] == nil {
			shares[id] = &share{partition: id, claim: claim{class: admit.Delete}}
			p.lenders = append(p.lenders, shares[id])
		}
		return shares[id]
	}
	for _, st := range req.Job.Steps {
		for key := range keysOf(st) {
			if len(key) > store.MaxKeyBytes {
				return command.ErrTextKeyTooLong
			}
			s := owners[string(key)]
			if s == nil {
				s = shareOf(key)
				owners[string(key)], s.keys = s, append(s.keys, key)
			}
			s.class = max(s.class, exec.ClassOf(st.Spec))
			s.noteUse(st.Spec)
		}
		if isMove(st.Spec) && spans(st, owners) { // which in one partition adds nothing
			owners[string(st.Args[2])].class = admit.Grow
		}
		p.declare(st)
	}
	for _, w := range req.Watches {
		s := shareOf(w.Key)
		s.watches = append(s.watches, w)
	}
	if removal := removalOf(&req.Job); removal != nil && len(p.lenders) == 1 && p.home.hasDestination(req.Job.Steps[0]) {
		s := p.lenders[0]
		p.steps, s.standsIn, s.tried, s.class = req.Job.Steps, true, removal, admit.Change
		return ""
	}
	p.assign(req.Job.Steps, owners, untried)
	return ""
}

// keysOf yields those that a step uses.
func keysOf(st exec.Step) iter.Seq[[]byte] {
	if st.BadKeys != "" || st.Spec.Scope != command.Keyed && st.Spec.Scope != command.Script {
		return func(func([]byte) bool) {}
	}
	return st.Spec.Keys(st.Args)
}

// firstOf returns the share that has a step's first key, or nil if it has none.
func firstOf(st exec.Step, shares map[string]*share) *share {
	for key := range keysOf(st) {
		return shares[string(key)]
	}
	return nil
}

// spans reports whether a step's keys are in several shares.
func spans(st exec.Step, shares map[string]*share) bool {
	first := firstOf(st, shares)
	for key := range keysOf(st) {
		if shares[string(key)] != first {
			return true
		}
	}
	return false
}

// assign decides where each step runs. It is given each key's own share, and leaves the one in which its commands run.
func (p *plan) assign(steps []exec.Step, sites map[string]*share, untried []string) {
	for _, key := range neededAtHome(steps, sites, untried) {
		s := sites[string(key)]
		s.travelling, sites[string(key)] = append(s.travelling, key), &p.home
	}
	for _, st := range steps {
		if spans(st, sites) {
			p.addPieces(st, sites)
		} else {
			p.addStep(st, firstOf(st, sites))
		}
	}
}

// neededAtHome returns, once each, the untried keys, and those of the scripts and of the commands that join several
// partitions' values. A command that joins one of those with another key brings that too.
func neededAtHome(steps []exec.Step, owners map[string]*share, untried []string) (keys [][]byte) {
	var atHome []int
	others, needed := map[string][]int{}, map[string]bool{}
	for i, st := range steps {
		switch {
		case splits(st):
		case st.Spec.Scope == command.Script || spans(st, owners):
			atHome = append(atHome, i)
		case !st.Spec.OneKey() || untried != nil:
			for key := range keysOf(st) {
				others[string(key)] = append(others[string(key)], i)
			}
		}
	}
	for _, key := range untried {
		atHome = append(atHome, others[key]...)
	}
	for seen := make([]bool, len(steps)); len(atHome) > 0; atHome = atHome[1:] {
		if seen[atHome[0]] {
			continue
		}
		seen[atHome[0]] = true
		for key := range keysOf(steps[atHome[0]]) {
			if !needed[string(key)] {
				needed[string(key)], keys, atHome = true, append(keys, key), append(atHome, others[string(key)]...)
			}
		}
	}
	return keys
}

// isMove reports whether a command takes data from its first key to its second.
func isMove(s *command.Spec) bool {
	return s.Name == "rename" || s.Name == "renamenx" || s.Name == "smove"
}

// addStep adds one that runs in a share, or at the home if that is nil.
func (p *plan) addStep(st exec.Step, s *share) {
	if s != nil && s != &p.home {
		s.steps, s.tried = append(s.steps, len(p.steps)), append(s.tried, exec.Step{Args: st.Spec.ToTry(st.Args)})
	}
	p.steps = append(p.steps, st)
}

func (p *plan) declare(st exec.Step) {
	if st.Spec.Scope != command.Script || st.BadKeys != "" {
		return
	}
	if p.declared == nil {
		p.declared = map[string]bool{}
	}
	for key := range keysOf(st) {
		p.declared[string(key)] = true
	}
}
