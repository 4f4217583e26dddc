package check

import (
	"cmp"
	"maps"
	"path"
	"slices"
)

func sweeps(c *call) bool {
	return c.Relayed && slices.Contains([]string{"SCAN", "KEYS", "DBSIZE"}, c.args()[0])
}

// sweepFacts is what the rest of the record says of the keys that sweeps find.
type sweepFacts struct {
	named   map[string]int64 // when the first call was sent that names each found key, or forever
	counted map[string]*call // the first INCR of each counter that was answered

	flushes  []*call
	censuses []*census
	tallies  []*tally
	releases []*call // by time, once checkSweeps has run
}

func (f sweepFacts) noteFound(c *call) {
	_, keys, _, _ := parseSweep(c)
	for _, key := range keys {
		f.named[key] = forever
	}
}

func (k *checker) noteNamed(c *call) {
	named, counted := k.sweeps.named, k.sweeps.counted
	for _, args := range c.Commands {
		for _, arg := range args[1:] {
			if sent, found := named[arg]; found && c.sent < sent {
				named[arg] = c.sent
			}
		}
		if args[0] == "INCR" && len(args) == 2 && c.Fate == answered && k.afterLoss(c) && (counted[args[1]] == nil || c.got < counted[args[1]].got) {
			counted[args[1]] = c
		}
	}
}

// checkSweeps requires each finished SCAN or KEYS to give every counter that existed when it began, and no key
// that nobody had written. Only a flush deletes a counter. One caller's SCAN may go on through any gateway.
func (k *checker) checkSweeps() {
	slices.SortFunc(k.sweeps.releases, func(a, b *call) int { return cmp.Compare(a.sent, b.sent) })
	named, counted := k.sweeps.named, k.sweeps.counted
	counters := slices.Sorted(maps.Keys(counted))
	if len(k.sweeps.flushes) > 0 {
		counters = nil // checkSwept judges them, as it does all keys
	}
	open := map[[2]string]*census{}
	for c := range k.shelves.all(shelf{topic: ofSweeps}) {
		if c.Fate != answered {
			continue
		}
		switch c.args()[0] {
		case "DBSIZE":
			k.sweeps.tallies = append(k.sweeps.tallies, &tally{call: c})
			continue
		case "FLUSHALL":
			k.report.Flushes++
			k.sweeps.censuses = append(k.sweeps.censuses, &census{first: c, last: c, pattern: "*"})
			continue
		}
		who := [2]string{c.Source, c.Who}
		pattern, keys, last, ok := parseSweep(c)
		if c.args()[0] == "KEYS" || c.args()[1] == "0" {
			open[who] = &census{first: c, pattern: pattern, keys: map[string]bool{}}
		}
		s := open[who]
		if !ok || s == nil {
			k.violate(RuleReply, "this is no step of a sweep").by(c)
			continue
		}
		for _, key := range keys {
			if sent, ok := named[key]; !ok || sent > c.got || !matches(pattern, key) {
				k.violate(RuleScan, "nobody had written %q, or it does not match", key).by(c)
			}
			s.keys[key] = true
		}
		if !last {
			continue
		}
		k.report.Sweeps++
		s.last, k.sweeps.censuses = c, append(k.sweeps.censuses, s)
		for _, key := range counters {
			if counted[key].got < s.first.sent && matches(pattern, key) && !s.keys[key] {
				k.violate(RuleScan, "a sweep missed %q, which existed all the time", key).by(counted[key], s.first, c)
			}
		}
	}
}

// parseSweep reads KEYS pattern, or SCAN cursor MATCH pattern with any further options.
func parseSweep(c *call) (pattern string, keys []string, last, ok bool) {
	var p parser
	args, found := c.args(), c.Reply
	switch {
	case args[0] == "KEYS" && len(args) == 2:
		pattern, last = args[1], true
	case len(args) >= 4 && args[2] == "MATCH":
		step := p.tuple(found, 2)
		pattern, last, found = args[3], as[string](&p, step[0]) == "0", step[1]
	default:
		return "", nil, false, false
	}
	for _, key := range as[[]any](&p, found) {
		keys = append(keys, as[string](&p, key))
	}
	return pattern, keys, last, p.err == nil
}

func matches(pattern, key string) bool {
	matched, _ := path.Match(pattern, key)
	return matched
}
