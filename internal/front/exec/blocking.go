package exec

import (
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/waits"
	"example.com/baton/internal/storage/store"
)

// BlockedPop is a session's blocking command. It is an operation like any other, whose job is attempted whenever the
// session's task runs. The attempt looks at the keys under the partition's lock, and either pops or leaves it parked.
type BlockedPop struct {
	partition.Waiter
	Until  host.Instant
	Arrive func(*store.Tx) // see command.Pop; nil once it has run
	// Queued says that the last attempt left it waiting for an element, and blocked that any has.
	Queued, Blocked bool
}

// awaitElement reports whether a blocking pop is to run. If not, it has ended t, and either queued the reply
// that says that its time is up, or given a verdict of Wait.
func (x *Executor) awaitElement(t *partition.Txn) (v partition.Verdict, runs bool) {
	p := x.Op.Pop
	prospect, late := t.Await(&p.Waiter), x.Request.Now >= p.Until
	until := p.Until
	if prospect == waits.ItsTurn && x.Request.Now < p.NotBefore {
		prospect, until = waits.Behind, min(until, p.NotBefore)
	}
	if prospect == waits.ItsTurn || prospect == waits.OnLoan || prospect == waits.Behind && late {
		return v, true
	}
	if p.Arrive != nil && prospect != waits.ItsTurn && !t.Refused {
		p.Arrive(t.Tx)
		p.Arrive = nil
	}
	var g partition.Gate
	_ = t.Commit(false, &g) // a key that was due has expired
	if late {
		start := len(x.Out.Buf)
		x.Out.NullArray()
		x.Hold(&g, start, false)
		return v, false
	}
	if p.Queued, x.Op.Since = true, 0; !p.Blocked {
		p.Blocked = true
		x.Env.Blocked.Add(1)
	}
	return partition.Verdict{Outcome: partition.Wait, Until: until}, false
}
