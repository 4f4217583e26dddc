package check

import "cmp"

// A node may have forwarded some calls, whose replies thus do not show it to be the active.
// Those are transactions, calls that follow a WATCH, and all from a connection's first pipeline on.
// A node also forwards a lone write that it took as the active, if that had changed nothing when it lost the role.

// sender is what a connection has sent so far.
type sender struct {
	last      int // the serial of its last call
	sent, got int64
	watches   bool
	aheadFrom int // the serial of the first call of its first pipeline, or 0
}

func (k *checker) noteForwardable(c *call) {
	s := k.senders[c.conn]
	if s == nil {
		s = &sender{}
		k.senders[c.conn] = s
	}
	if s.sent <= c.Sent && c.Sent < s.got {
		s.aheadFrom = cmp.Or(s.aheadFrom, s.last)
	}
	transaction := len(c.Commands) > 1
	c.Forwardable = transaction || s.watches
	s.last, s.sent, s.got, s.watches = c.Serial, c.Sent, c.Got, !transaction && (s.watches || c.args()[0] == "WATCH")
}

func (k *checker) mayBeForwarded(c *call) bool {
	from := k.senders[c.conn].aheadFrom
	return c.Forwardable || from != 0 && c.Serial >= from
}

// branchesSeen returns when each branch was first known to serve. A write from before then may have gone to an earlier active.
func (p *partition) branchesSeen() map[string]int64 {
	seen := map[string]int64{}
	note := func(branch string, c *call) { seen[branch] = min(cmp.Or(seen[branch], forever), c.got) }
	for _, c := range p.calls {
		if change := p.marks[c.Mark]; change != nil && c.Fate == answered {
			note(change.branch, c)
		}
	}
	for _, v := range p.views {
		note(v.branch(), v.call)
	}
	for _, v := range p.views {
		if v.Epoch == 1 { // there was no earlier active
			seen[v.branch()] = -forever
		}
	}
	return seen
}
