package check

import "strings"

// A gateway may run a bare command across slots, and the plain commands that are pipelined behind it, as one transaction:
// a bundle. Each call must still give its own reply in its own turn, but streams show their changes together. A client
// cannot tell which were bundled, so the checker only notes which may have been: a run. It allows those calls no more
// than to share a step of a stream with their neighbours in the run.

// run is a connection's latest.
type run struct {
	name    int   // never 0
	got     int64 // when its last call was answered
	members int
}

// noteRun is given each call of a connection in turn.
func (k *checker) noteRun(c *call) {
	if !c.Relayed {
		return
	}
	r := k.gateways.runs[c.conn]
	if r != nil && (r.got < c.sent || !mayBeBundled(c)) {
		r = nil
	}
	if r == nil && spansSlots(c) {
		r = &run{name: c.Serial + 1}
	}
	k.gateways.runs[c.conn] = r
	if r != nil {
		c.Run, r.got = r.name, c.got
		r.members++
	}
}

func mayBeBundled(c *call) bool {
	name := c.args()[0]
	_, _, known := shape(c)
	return spansSlots(c) || known && len(c.Commands) == 1 && name != "WATCH" && !strings.HasPrefix(name, "EVAL") && blocksFor(c) == 0
}

// isShared reports whether several calls are in a run. It accepts nil.
func (r *run) isShared() bool { return r != nil && r.members > 1 }

// writingRuns finds the calls that may have seen their own bundle's changes, which no stream shows by themselves.
type writingRuns map[int]bool

// followsWrite is given some calls in the order of their connections, and reports whether an earlier one of this one's
// run may write.
func (w writingRuns) followsWrite(c *call) bool {
	follows := w[c.Run]
	if _, writes, _ := shape(c); writes && c.Run != 0 {
		w[c.Run] = true
	}
	return follows
}
