package check

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A call's time runs from its sending, and only its connection's work puts that off. So while a connection is served
// nothing, all its calls share one timeout, however many stand in line.

var plainPops = []string{"LPOP", "RPOP", "ZPOPMIN", "SPOP", "GETDEL"}

// drought is a connection's calls since it was last served anything.
type drought struct {
	since   int64
	blocked int64   // for how long they have asked to wait, in all
	popped  bool    // one is a pop that was sent, and so may have been awaited for half a timeout more
	late    []*call // those that have outlasted their time, oldest first
}

// noteDrought is given each call, in its connection's order.
func (k *checker) noteDrought(c *call) {
	if !c.Relayed {
		return
	}
	d := k.gateways.droughts[c.conn]
	defer func() { k.gateways.droughts[c.conn] = d }()
	timeout := k.gateways.timeouts[c.Node]
	awaitedPop := blocksFor(c) > 0 && c.Got-max(c.Sent, c.Turn.Ended) > blocksFor(c)+timeout+timeout/10 // which checkRelayed judges
	if awaitedPop || mayHaveBeenServed(c) {                                                             // perhaps while the calls ahead of it waited
		d.late = slices.DeleteFunc(d.late, func(ahead *call) bool { return c.Sent <= ahead.Got })
		d.since, d.blocked, d.popped = c.Got, 0, false
		return
	}
	d.blocked += blocksFor(c)
	allowed := timeout + timeout/10 + d.blocked
	if d.popped = d.popped || Code(c.Reply) == "UNKNOWN" && slices.Contains(plainPops, c.args()[0]); d.popped {
		allowed += timeout / 2
	}
	if c.Got-max(c.Sent, d.since) > allowed+tripTime+int64(k.ClockDrift*float64(allowed))+k.stalledFor(c) && c.Sent < c.Turn.Ended {
		d.late = append(d.late, new(*c))
	}
}

// mayHaveBeenServed includes a sweep, whose time grows as its parts are answered.
func mayHaveBeenServed(c *call) bool {
	code := Code(c.Reply)
	return code != "UNAVAILABLE" && code != "UNKNOWN" || c.Idle || sweeps(c) || flushes(c)
}

func (k *checker) checkDroughts() {
	var late []*call
	for d := range maps.Values(k.gateways.droughts) {
		late = append(late, d.late...)
	}
	slices.SortFunc(late, func(a, b *call) int { return cmp.Compare(a.Serial, b.Serial) })
	for _, c := range late {
		if k.report.Timed && !k.faults.touched(c.Node, c.Turn.Began, c.got) {
			k.violate(RulePrompt, "a gateway with a timeout of %v took %v, and served the connection nothing meanwhile",
				time.Duration(k.gateways.timeouts[c.Node]), time.Duration(c.Got-c.Sent)).by(c)
		}
	}
}
