package check

import (
	"maps"
	"slices"
)

// survey is what must be known of a whole record before any call can be judged.
type survey struct {
	events  int
	setting []*call         // all but the calls and messages
	layouts []*call         // each CHANGES.INFO
	doubts  []*call         // those answered UNKNOWN
	sources map[string]bool // and whether each made calls
}

// read is given each event in turn.
func (k *checker) read(s *survey, e *Event) {
	s.events++
	c := newCall(e, notes{Serial: s.events})
	if s.sources == nil {
		s.sources = map[string]bool{}
	}
	s.sources[e.Source] = s.sources[e.Source] || e.Kind == KindCall
	if !slices.Contains([]Kind{KindCall, KindPublish, KindSubscription, KindReceipts, KindCached}, e.Kind) {
		s.setting = append(s.setting, c)
		return
	}
	k.shelves.put(shelf{topic: ofRecord}, c)
	if c.hasCommands() && Code(c.Reply) == "UNKNOWN" {
		s.doubts = append(s.doubts, c)
	}
	if e.Kind != KindCall || !c.hasCommands() || !c.Answered() {
		return
	}
	switch c.args()[0] {
	case "CHANGES.INFO":
		s.layouts = append(s.layouts, c)
	case "SCAN", "KEYS":
		k.sweeps.noteFound(c)
	}
}

// learnSetting reports whether calls can be judged.
func (k *checker) learnSetting(s *survey) bool {
	k.learnClocks(s)
	finished := map[string]bool{}
	for _, c := range s.setting {
		switch c = k.timed(c); c.Kind {
		case KindGateway:
			k.gateways.timeouts[c.Node] = int64(c.Timeout)
		case KindWatch, KindFault:
			k.faults.add(c)
		case KindWatchTrims:
			k.trimsKnown = true
		case KindTrim:
			k.loadTrim(c)
		case KindLoss:
			k.losses = append(k.losses, c)
		case KindCache:
			k.caches.database = c.Database
		case KindStuck:
			k.violate(RuleProgress, "%s", c.Note)
		case KindFinished:
			finished[c.Source] = true
		case KindCalm:
			k.gateways.calms = append(k.gateways.calms, c)
		case KindStall:
			k.gateways.stalls = append(k.gateways.stalls, c)
		case KindReturn:
			k.gateways.returns = append(k.gateways.returns, c)
		case KindRelease:
			k.sweeps.releases = append(k.sweeps.releases, c)
		case KindPlacement:
			k.layout.place(c)
		case KindClock:
		default:
			k.violate(RuleRecord, "event %d is of unknown kind %q", c.Serial, c.Kind)
		}
	}
	for _, source := range slices.Sorted(maps.Keys(s.sources)) {
		if s.sources[source] && !finished[source] && !k.cutShort {
			k.violate(RuleProgress, "source %q did not finish its read-back and drain", source)
		}
	}
	k.report.Timed = len(k.faults.nodes) > 0
	for _, c := range s.layouts {
		if info, ok := k.parseInfo(c, InfoFields); ok && info.Partitions > 0 && info.Partitions <= Slots {
			k.count = int(info.Partitions)
		}
	}
	if k.count == 0 {
		k.violate(RuleRecord, "no reply to CHANGES.INFO gives the number of partitions")
	}
	return k.count > 0
}

func (k *checker) learnClocks(s *survey) {
	for _, c := range s.setting {
		if c.Kind != KindClock {
			continue
		}
		if _, again := k.margins[c.Source]; again {
			k.violate(RuleRecord, "two sources are named %q", c.Source)
		}
		k.margins[c.Source] = int64(c.Uncertainty)
	}
	for _, source := range slices.Sorted(maps.Keys(s.sources)) {
		if _, stated := k.margins[source]; !stated {
			k.violate(RuleRecord, "source %q does not state its clock's uncertainty", source)
		}
	}
	if len(s.sources) == 1 {
		clear(k.margins) // one clock agrees with itself
	}
}

// timed returns a call that was just read, with times that allow for its clock.
func (k *checker) timed(c *call) *call {
	return newCall(c.Event, notes{Serial: c.Serial, Margin: k.margins[c.Source]})
}
