package check

import (
	"slices"
	"time"
)

// P8 lets a blocking pop be late in one case: it may have taken an element, and its partition is out.

// relinkTime is how long after a fault a gateway's worker may still be on a dead link, though another's is mended.
const relinkTime = int64(1500 * time.Millisecond)

// mayBeLate is given a blocking pop, its earliest start, the time by which its own timeout had ended,
// and how long a gateway may take after that.
func (k *checker) mayBeLate(pop *call, start, until, allowed int64) bool {
	return k.mayHaveGoneOut(pop, start, until, until+allowed) && !k.surelyEmpty(pop, until+allowed) && !k.cameBack(pop, until, allowed)
}

// mayHaveGoneOut reports whether a pop's partition can have gone out after the pop's turn had come, and by some time.
// That takes a fault. If it was out already, and so the same gateway refused a write, it takes a change of faults or roles,
// or a slow disk, with which the partition comes back at each sync.
// That write must be older than the pop's earliest start: it waits for earlier pops, but not for other calls.
func (k *checker) mayHaveGoneOut(pop *call, start, until, by int64) bool {
	turn := until - blocksFor(pop)
	if k.outagesFor(pop, pop.Needs).within(span{turn, by}) == nil {
		return false
	}
	return !slices.ContainsFunc(k.calls, func(c *call) bool {
		if c.Node != pop.Node || Code(c.Reply) != "UNAVAILABLE" || c.sent+tripTime >= start || turn >= c.got || !k.besidePop(c, pop) {
			return false
		}
		changes := func(f *call) bool { return c.sent <= f.sent && f.sent <= by || c.sent <= f.got && f.got <= by }
		slows := func(f *call) bool { return f.Note == SlowDisk && f.span().meets(span{c.sent, by}) }
		return !k.awaitedARead(c, pop) && !k.layout.changes(pop.Needs[0], span{c.sent, by}) && !slices.ContainsFunc(k.faults.spans, changes) && !slices.ContainsFunc(k.faultsOn(route{pop.Node, pop.Needs[0]}), slows)
	})
}

// awaitedARead reports that a call is a read, or waited for a read of its connection that timed out on a pop's partition.
// A read also times out behind a stalled disk or a silent replica, of which a pop cannot know.
func (k *checker) awaitedARead(c, pop *call) bool {
	return slices.ContainsFunc(k.calls[:slices.Index(k.calls, c)+1], func(read *call) bool {
		if read.conn != c.conn || read.Got < c.Sent || Code(read.Reply) != "UNAVAILABLE" {
			return false
		}
		parts := []*call{read}
		if spansSlots(read) {
			parts = k.takeApart(read)
		}
		return slices.ContainsFunc(parts, func(part *call) bool {
			_, writes, _ := shape(part)
			return !writes && k.besidePop(part, pop)
		})
	})
}

// besidePop reports whether a call is of a pop's partition alone, and waits for nothing else.
func (k *checker) besidePop(c, pop *call) bool {
	tag, _, known := shape(c)
	key, _ := keyFirst(pop.args())
	return known && !spansSlots(c) && blocksFor(c) == 0 && PartitionOf(tag, k.count) == PartitionOf(Tag(key), k.count)
}

// drainTime is how long a gateway that is stopping waits for a pop, beyond its timeout.
const drainTime = int64(5 * time.Second)

// outlastedDrain reports that a pop's gateway had been stopping for as long as it may, and that it may have had an element.
func (k *checker) outlastedDrain(pop *call) bool {
	wait := int64(float64(k.gateways.timeouts[pop.Node]+drainTime)*(1-k.ClockDrift)) - tripTime
	return !k.surelyEmpty(pop, pop.got) && slices.ContainsFunc(k.faults.spans, func(f *call) bool {
		return f.Draining && slices.Contains(f.Nodes, pop.Node) && f.sent+wait <= pop.got && pop.got-noticeTime <= f.got
	})
}

const errForgotten = "UNKNOWN The write ran, but its reply is older than history-age allows"

// outlastedItsReply reports that a pop was told of a reply that is no longer kept, and had waited long enough for that.
func (k *checker) outlastedItsReply(pop *call) bool {
	return k.HistoryAge != 0 && pop.Got-pop.Sent >= int64(k.HistoryAge/2) && pop.Reply == any(Error{Text: errForgotten})
}

// surelyEmpty reports that a pop's key had no element from its sending until a time.
func (k *checker) surelyEmpty(pop *call, to int64) bool {
	key, _ := keyFirst(pop.args())
	added, seenEmpty := int64(0), int64(1)
	for _, c := range k.calls {
		if c.Fate == refused || !slices.ContainsFunc(c.Commands, func(args []string) bool { return slices.Contains(args, key) }) {
			continue
		}
		list, isList := c.Reply.([]any)
		_, blocks := blockingPops[c.args()[0]]
		switch {
		case blocks || slices.Contains([]string{"LPOP", "RPOP", "ZPOPMIN", "LRANGE", "ZRANGE"}, c.args()[0]):
			if c.Fate == answered && c.got <= pop.sent && (c.Reply == nil || isList && len(list) == 0) {
				seenEmpty = max(seenEmpty, c.sent)
			}
		case !mayWrite(c, key) || c.sent > to:
		case c.Fate == doubtful:
			return false
		default:
			added = max(added, c.got)
		}
	}
	return seenEmpty > added && k.lossesOf(pop.Needs[0]).within(span{seenEmpty, to}) == nil
}

// mayWrite goes by each command, since a call across slots has no one shape.
func mayWrite(c *call, key string) bool {
	return slices.ContainsFunc(c.Commands, func(args []string) bool {
		_, writes, known := describe(args)
		return slices.Contains(args, key) && (writes || !known)
	})
}

// cameBack reports that a pop's partition served another call after the pop's own timeout, and that the pop was still
// unanswered when a gateway would have had time for it. No new fault may have begun meanwhile. One that is going on may
// part the gateway from the partition, so then only a call through that gateway counts.
func (k *checker) cameBack(pop *call, until, allowed int64) bool {
	return slices.ContainsFunc(k.calls, func(c *call) bool {
		if c.Fate != answered || c.sent < until || c.got+allowed >= pop.got || !k.besidePop(c, pop) {
			return false
		}
		due := c.got + allowed
		if slices.ContainsFunc(k.faults.spans, func(f *call) bool { return f.sent <= due && c.sent-relinkTime <= f.got }) {
			due += relinkTime
		}
		return due < pop.got && !slices.ContainsFunc(k.faults.spans, func(f *call) bool {
			return f.sent <= due && c.sent <= f.got && (f.sent >= c.sent || c.Node != pop.Node)
		})
	})
}
