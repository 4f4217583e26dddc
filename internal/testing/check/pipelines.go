package check

import (
	"maps"
	"slices"
	"time"
)

// A call's time runs from its sending, and only its connection's work puts that off. A client sees that work only by the
// replies, so the time between two counts against each call that waits if the second is a failure, or if its active was down.

var plainPops = []string{"LPOP", "RPOP", "ZPOPMIN", "SPOP", "GETDEL"}

// line is a connection's latest calls through a gateway, in order.
type line struct {
	calls  []*call
	judged int // so many are kept only since the others stood behind them
}

// join is given each call in its connection's order, and returns those that were unanswered when it was sent.
func (k *checker) join(c *call) (ahead []*call) {
	l := k.gateways.lines[c.conn]
	if l == nil {
		l = &line{}
		k.gateways.lines[c.conn] = l
	}
	k.judgeLine(l, c.Sent)
	ahead = l.calls[l.judged:]
	if l.calls = append(l.calls, new(*c)); l.judged > 0 {
		for l.calls[0].Got < l.calls[l.judged].Sent {
			l.calls, l.judged = l.calls[1:], l.judged-1
		}
	}
	return ahead
}

func (k *checker) checkLines() {
	var all []*line
	for l := range maps.Values(k.gateways.lines) {
		all = append(all, l)
	}
	slices.SortFunc(all, func(a, b *line) int { return a.calls[0].Serial - b.calls[0].Serial })
	for _, l := range all {
		k.judgeLine(l, forever)
	}
}

// judgeLine times the calls that were answered before some time, and that had to wait for another.
func (k *checker) judgeLine(l *line, before int64) {
	for ; l.judged < len(l.calls) && l.calls[l.judged].Got < before; l.judged++ {
		c := l.calls[l.judged]
		timeout := k.gateways.timeouts[c.Node]
		if c.Got-c.Sent <= timeout || c.Sent >= c.Turn.Ended || c.Idle || c.Broken != "" || !k.report.Timed || k.faults.touched(c.Node, c.Turn.Began, c.got) {
			continue
		}
		var unserved, blocked, work int64
		for _, other := range l.calls {
			if !other.span().meets(c.span()) {
				continue
			}
			if blocked += blocksFor(other); !failed(other) { // it may have been served while an earlier one waited
				work = max(int64(k.SlowestWrite), timeout/4)
			}
		}
		grace := timeout / 10
		for i, head := range l.calls[:l.judged+1] {
			if head.Got <= c.Sent {
				continue
			}
			unserved += k.unserved(span{max(c.Sent, head.Turn.Ended, head.Sent), head.Got}, l.calls[i:])
			switch {
			case Code(head.Reply) != "UNAVAILABLE" && slices.Contains(plainPops, head.args()[0]):
				grace = max(grace, timeout/2+timeout/10)
			case mayCross(head) && i > 0 && l.calls[i-1].Answered(), i > 0 && mayCross(l.calls[i-1]) && l.calls[i-1].Answered():
				grace = max(grace, timeout/3)
			}
		}
		if allowed := timeout + grace + blocked + work; unserved > allowed+tripTime+int64(k.ClockDrift*float64(c.Got-c.Sent))+k.stalledFor(c) {
			k.violate(RulePrompt, "a gateway with a timeout of %v took %v, and for %v of that it served the connection nothing",
				time.Duration(timeout), time.Duration(c.Got-c.Sent), time.Duration(unserved)).by(c)
		}
	}
}

// unserved returns for how much of a wait a connection was surely served nothing. The first of the calls ended the wait.
func (k *checker) unserved(wait span, calls []*call) int64 {
	head, timeout := calls[0], k.gateways.timeouts[calls[0].Node]
	if wait.from >= wait.to || head.Idle || sweeps(head) || flushes(head) {
		return 0
	}
	if blocksFor(head) > 0 && wait.to-wait.from > blocksFor(head)+timeout+timeout/10 { // it was awaited, which checkRelayed judges
		return 0
	}
	idle := spans{wait}
	if !failed(head) {
		if idle = k.downTimes(head).within(wait); idle.cover(wait) < timeout/2 { // which P8 lets pass for work
			return 0
		}
	}
	// Those behind it may have run meanwhile. A fault may have made that take long.
	for _, c := range calls[1:] {
		if !failed(c) && c.Sent < wait.to {
			idle = idle.without(k.outagesFor(c, c.Needs).without(k.downTimes(c)).within(span{c.Sent, wait.to}))
		}
	}
	return idle.cover(wait)
}

// downTimes returns when the active of a call's one partition was not running, and no reply of its own can have been on its way.
func (k *checker) downTimes(c *call) spans {
	if len(c.Needs) != 1 || c.Run != 0 {
		return nil
	}
	var down, late []span
	for _, f := range k.faults.spans {
		if slices.Contains(f.Link, c.Node) {
			late = append(late, f.span())
		} else if f.Note == Down && len(k.layout.placements) > 0 {
			down = append(down, k.layout.during(f.span(), c.Needs[0], func(placement *call) bool { return slices.Contains(f.Nodes, placement.Node) })...)
		}
	}
	return union(down).without(union(late))
}
