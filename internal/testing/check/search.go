package check

import (
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// search looks for an order of operations that a model allows.
//
// An operation in doubt may take effect at any later time, or never. Left at
// that, each doubles the search. So "never" gets one place in the order: after
// a closing operation that follows all others. Before it, a model must accept an
// operation in doubt only where it has an effect.
type search[S, O any] struct {
	start S
	step  func(state S, op O) []S // the states that op may lead to
	done  func(state S) bool      // whether the history may end here; nil is always
	equal func(a, b S) bool

	operations []porcupine.Operation
}

type (
	closing struct{}
	closed  struct{}
)

// add is given the time by which an operation had surely taken effect, or forever if it may never have.
func (s *search[S, O]) add(op O, c *call, latest int64) {
	o := porcupine.Operation{Input: op, Call: c.sent, Return: latest, Metadata: c}
	if latest == forever {
		o.Return = forever + 1
	}
	s.operations = append(s.operations, o)
}

func (s *search[S, O]) model() porcupine.Model {
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{s.start} },
		Step: func(state, input, _ any) (next []any) {
			current, open := state.(S)
			op, ordinary := input.(O)
			if !open || !ordinary && (s.done == nil || s.done(current)) {
				return []any{closed{}}
			}
			if ordinary {
				for _, n := range s.step(current, op) {
					next = append(next, n)
				}
			}
			return next
		},
		Equal: func(a, b any) bool {
			x, aOpen := a.(S)
			y, bOpen := b.(S)
			return aOpen == bOpen && (!aOpen || s.equal(x, y))
		},
	}
	return model.ToModel()
}

func (s *search[S, O]) history() []porcupine.Operation {
	return append(slices.Clip(s.operations), porcupine.Operation{Input: closing{}, Call: forever, Return: forever})
}

func (s *search[S, O]) run(timeout time.Duration) porcupine.CheckResult {
	return porcupine.CheckOperationsTimeout(s.model(), s.history(), timeout)
}

// accepts reports whether an order is valid: it has each operation once at most, and all that surely took effect; none
// comes before one that had taken effect when it was sent; and the model allows it.
func (s *search[S, O]) accepts(order []O) bool {
	left := map[any]porcupine.Operation{}
	for _, o := range s.operations {
		left[o.Input] = o
	}
	model, lastSent := s.model(), int64(math.MinInt64)
	state := model.Init()
	for _, op := range order {
		o, ok := left[op]
		if !ok || o.Return < lastSent {
			return false
		}
		if ok, state = model.Step(state, op, nil); !ok {
			return false
		}
		delete(left, op)
		lastSent = max(lastSent, o.Call)
	}
	for _, o := range left {
		if o.Return < forever {
			return false
		}
	}
	ends, _ := model.Step(state, closing{}, nil)
	return ends
}

// explain returns the longest order that a failed search found, a state that
// it leads to, and the first answered call that is left out, if any is.
func (s *search[S, O]) explain(timeout time.Duration) (order []*call, state S, stuck *call) {
	_, info := porcupine.CheckOperationsVerbose(s.model(), s.history(), timeout)
	var longest []int // Porcupine numbers operations in the order given
	for _, partial := range info.PartialLinearizations()[0] {
		if len(partial) > len(longest) || len(partial) == len(longest) && slices.Compare(partial, longest) < 0 {
			longest = partial
		}
	}
	states, placed := []S{s.start}, map[int]bool{}
	for _, i := range longest {
		if i == len(s.operations) {
			break
		}
		var next []S
		for _, current := range states {
			for _, n := range s.step(current, s.operations[i].Input.(O)) {
				if !slices.ContainsFunc(next, func(other S) bool { return s.equal(n, other) }) {
					next = append(next, n)
				}
			}
		}
		states, placed[i], order = next, true, append(order, s.operations[i].Metadata.(*call))
	}
	for i, o := range s.operations {
		if !placed[i] && o.Return < forever && (stuck == nil || o.Return < stuck.got) {
			stuck = o.Metadata.(*call)
		}
	}
	return order, states[len(states)-1], stuck
}
