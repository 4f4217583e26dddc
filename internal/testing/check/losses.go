package check

import "slices"

// A restore or a forced recovery may take any earlier write of its partitions, so no rule ties what came after it there to
// what came before. All else is judged: the other partitions, what came afterwards, and the record up to the disaster.

// afterLoss reports whether a call came after every restore and forced recovery.
func (k *checker) afterLoss(c *call) bool {
	return !slices.ContainsFunc(k.losses, func(loss *call) bool { return c.sent <= loss.got })
}

// lossesOf returns those that may have taken writes of a partition.
func (k *checker) lossesOf(partition int) (all spans) {
	for _, loss := range k.losses {
		if len(loss.Partitions) == 0 || slices.Contains(loss.Partitions, partition) {
			all = append(all, loss.span())
		}
	}
	return union(all)
}

// afterLoss reports whether a call came after all of the partition's.
func (p *partition) afterLoss(c *call) bool { return p.losses.within(span{c.sent, forever}) == nil }

// mayHaveLost reports whether a loss can have undone one of some calls. A crossing's part goes with its home.
func (k *checker) mayHaveLost(p *partition, calls []*call) bool {
	return slices.ContainsFunc(calls, func(c *call) bool { return !p.afterLoss(c) || (c.Crosses || c.Run != 0) && !k.afterLoss(c) })
}

// mayHaveCut reports whether a loss can have come after a branch began.
func (p *partition) mayHaveCut(branch string) bool {
	return len(p.losses) > 0 && !slices.ContainsFunc(p.views, func(v view) bool { return p.afterLoss(v.call) && v.branch() <= branch })
}

// metLoss reports whether one was under way in a span, or had only just ended.
func (k *checker) metLoss(s span) bool {
	return slices.ContainsFunc(k.losses, func(loss *call) bool { return s.meets(span{loss.sent, loss.got + int64(k.Aftermath)}) })
}

// checkBefore judges the record as it stood at a disaster.
func (k *checker) checkBefore(disaster *call, s *survey) {
	earlier := newChecker(k.Options, section{k.shelves, disaster.Serial})
	earlier.cutShort = true
	var cut survey
	for _, c := range s.setting {
		if c.Kind == KindClock || c.Sent < disaster.Sent && c.Kind != KindLoss || c.Kind == KindLoss && c.Got < disaster.Sent {
			earlier.read(&cut, c.Event)
		}
	}
	for c := range k.shelves.all(shelf{topic: ofRecord}) {
		switch c = k.timed(c); {
		case max(c.got, c.Ended+c.Margin) < disaster.sent:
			earlier.read(&cut, c.Event)
		case c.sent <= disaster.sent && (c.Kind == KindCall || c.Kind == KindPublish):
			open := *c.Event
			open.Reply, open.Broken, open.Idle = nil, "a disaster came first", true
			earlier.read(&cut, &open)
		}
	}
	if len(cut.layouts) == 0 {
		return
	}
	for _, v := range earlier.judge(&cut).Violations {
		k.violate(v.Rule, "before a disaster: %s", v.What).Evidence = v.Evidence
	}
}
