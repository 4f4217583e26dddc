package queue

import (
	"maps"
	"slices"

	"example.com/baton/internal/front/once"
)

// tell passes on a node's call or dismissal.
func (q *Queue) tell(a *once.Answer) {
	switch p := q.Waiters[a.Tag]; {
	case q.inquiries[a.Tag] != nil:
		q.inquiries[a.Tag].hear(a.Status, a.Bytes)
	case p == nil:
	case a.Status == once.Called:
		p.Call()
	default:
		p.WaitAgain()
	}
}

// dismissWaiters is for when their places on the node are lost.
func (q *Queue) dismissWaiters() {
	q.dismissInquiries()
	for _, tag := range slices.Sorted(maps.Keys(q.Waiters)) {
		q.Waiters[tag].WaitAgain()
	}
	for r := q.Head; r != nil; { // a wait that is still unsent may have to go to another queue
		next := r.After
		if r.Verb == once.Wait {
			r.Pop.WaitAgain()
		}
		r = next
	}
}

// PostponePops is for the start of an outage. The pops that have not been sent go back to waiting, which can be given up.
func (q *Queue) PostponePops() {
	var unsent []Pop
	for r := q.unsent; r != nil; r = r.After {
		if r.Pop != nil && r.Verb == once.Write && r.Number == 0 {
			unsent = append(unsent, r.Pop)
		}
	}
	for _, p := range unsent {
		p.Postpone(q)
	}
}
