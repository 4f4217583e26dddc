package check

import (
	"cmp"
	"slices"
	"time"
)

// In a calm no call may fail, with one exception. A transaction across slots has one timeout for a fault and for its turn
// on its keys. Each may fit in that when both do not, and then it is refused. That is excused only if the fault and its
// rivals account for all of its wait, so that a loan which is stuck, or a wake-up which is lost, still shows.

const (
	// longestLull is how long such a transaction may wait while there is no fault and no rival is served.
	longestLull = int64(500 * time.Millisecond)
	// longestOutage is how much of a fault counts. One that lasts longer is hidden by a failover.
	longestOutage = int64(1400 * time.Millisecond)
	// sameAge is how much younger a rival may be, and still go first.
	sameAge = int64(100 * time.Millisecond)
)

// checkUnserved judges the calls that got UNAVAILABLE in a calm.
func (k *checker) checkUnserved() {
	unserved := k.gateways.unserved
	if len(unserved) == 0 {
		return
	}
	var crossings []*call
	for x := range k.shelves.all(shelf{topic: ofGateways}) {
		if x.Atomic {
			k.gateways.keepsTurnsFrom = min(k.gateways.keepsTurnsFrom, x.Sent)
		}
		if mayCross(x) && slices.ContainsFunc(unserved, func(c *call) bool { return x.sent <= c.got && k.waitBegan(c) <= x.got }) {
			crossings = append(crossings, x)
		}
	}
	slices.SortFunc(unserved, func(a, b *call) int { return cmp.Compare(a.Serial, b.Serial) })
	excused := map[connID]*call{}
	for _, c := range unserved {
		switch ahead, waited := excused[c.conn], c.Got-c.Sent >= k.leastWait(c); {
		case waited && ahead != nil && c.Sent < ahead.Got:
		case waited && (mayCross(c) || followsCrossing(c, crossings)) && k.ranOutOfTurns(c, crossings):
			excused[c.conn] = c
			k.report.Outwaited++
		default:
			k.violate(RuleAnswered, failedInCalm).by(c)
		}
	}
}

// mayCross adds the bare commands of a cluster that may have reached format level 5, though their clients cannot be sure.
func mayCross(c *call) bool { return c.Crosses || c.Run != 0 && spansSlots(c) && hasSeveralGroups(c) }

// followsCrossing reports that a call has stood behind one until it was refused, and so has shared its timeout.
func followsCrossing(c *call, crossings []*call) bool {
	return slices.ContainsFunc(crossings, func(x *call) bool { return x.conn == c.conn && x.Serial < c.Serial && c.Got-tripTime <= x.Got })
}

// waitBegan returns the start of the last timeout for which a call was unanswered.
func (k *checker) waitBegan(c *call) int64 {
	return max(c.Turn.Began, c.Got-k.gateways.timeouts[c.Node])
}

// ranOutOfTurns reports whether a transaction has spent its whole timeout on faults and rivals, with some of each.
func (k *checker) ranOutOfTurns(c *call, crossings []*call) bool {
	from, to := k.waitBegan(c), c.Got
	rivals, needs := k.rivalsServed(c, from, crossings), slices.Clone(c.Needs)
	for _, x := range crossings {
		if slices.Contains(rivals, x) || x.conn == c.conn && x.Turn.Began == c.Turn.Began {
			needs = append(needs, x.Needs...)
		}
	}
	causes := k.hiddenFaults(c.Node, needs, span{from, to})
	if len(causes) == 0 || len(rivals) == 0 {
		return false
	}
	for _, rival := range rivals {
		causes = append(causes, span{rival.Got, rival.Got})
	}
	slices.SortFunc(causes, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range append(causes, span{to, to}) {
		if s.from-from > longestLull {
			return false
		}
		from = max(from, s.to)
	}
	return true
}

// hiddenFaults returns what counts of the faults that struck some partitions during a wait.
func (k *checker) hiddenFaults(gateway string, partitions []int, wait span) (causes []span) {
	slices.Sort(partitions)
	for _, p := range slices.Compact(partitions) {
		for _, f := range k.faultsOn(route{gateway, p}) {
			causes = append(causes, span{f.sent, min(f.got, f.sent+longestOutage)}, span{f.got, f.got})
		}
		for _, r := range k.gateways.returns { // a restart of all of a partition's copies also costs a recovery
			if slices.Contains(r.Partitions, p) {
				causes = append(causes, span{r.got, r.got})
			}
		}
	}
	return slices.DeleteFunc(causes, func(s span) bool { return !s.meets(wait) })
}

// rivalsServed returns other connections' transactions that were served during a call's wait, and had to go before one
// of its connection's. It waits for those too, or is bundled with them.
//
// A younger one has no right to go first. But before format level 5, a transaction that is sent again loses its age.
func (k *checker) rivalsServed(c *call, from int64, crossings []*call) (rivals []*call) {
	wanted := map[string]bool{}
	for _, x := range crossings {
		if x.conn == c.conn && x.Turn.Began == c.Turn.Began {
			k.addKeys(wanted, x)
		}
	}
	for _, x := range crossings {
		isYounger := x.Turn.Began > from+sameAge && from >= k.gateways.keepsTurnsFrom
		if x.conn == c.conn || !x.Answered() || x.Got < from || x.Got > c.Got || isYounger {
			continue
		}
		keys := map[string]bool{}
		k.addKeys(keys, x)
		for key, locks := range keys {
			if locked, isWanted := wanted[key]; isWanted && (locks || locked) {
				rivals = append(rivals, x)
				break
			}
		}
	}
	return rivals
}

// addKeys adds those of a transaction, each with whether it writes that key or may be bundled with a write.
func (k *checker) addKeys(keys map[string]bool, c *call) {
	for _, key := range c.Watched {
		if _, named := keys[key]; !named {
			keys[key] = false // it borrows this like a key that it reads
		}
	}
	parts := []*call{c}
	if spansSlots(c) {
		parts = k.takeApart(c)
	}
	for _, part := range parts {
		commands, _ := plainCommands(part)
		for _, args := range commands {
			_, writes, _ := describe(args)
			for _, key := range keysOf(args) {
				keys[key] = keys[key] || writes || c.Run != 0
			}
		}
	}
}
