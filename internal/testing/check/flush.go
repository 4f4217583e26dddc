package check

import (
	"cmp"
	"maps"
	"slices"
)

// A flush is atomic only within a partition. So each group's search gets a part of it, which deletes all of the group's
// keys. One that was answered is also a sweep that finds nothing (census.go), which orders it among the crossings.

func flushes(c *call) bool { return c.Relayed && c.args()[0] == "FLUSHALL" }

func (k *checker) noteFlush(c *call) {
	k.sweeps.flushes = append(k.sweeps.flushes, c)
	k.noteDoubts(c, c.Needs)
}

// addFlushes puts their parts among a group's calls.
func (k *checker) addFlushes(p *partition, tag string) {
	if len(k.sweeps.flushes) == 0 {
		return
	}
	named := firstNamed(p.groups[tag])
	commands, born := [][]string{{"MULTI"}}, int64(forever)
	for _, key := range slices.Sorted(maps.Keys(named)) {
		commands, born = append(commands, []string{"DEL", key}), min(born, named[key])
	}
	commands = append(commands, []string{"EXEC"})
	for _, flush := range k.sweeps.flushes {
		if flush.got < born && flush.Fate != doubtful {
			continue
		}
		event := *flush.Event
		if event.Who, event.Commands = event.Who+", part of FLUSHALL", commands; flush.Fate == answered {
			event.Reply = slices.Repeat([]any{anyReply{}}, len(named))
		}
		p.groups[tag] = append(p.groups[tag], newCall(&event, flush.notes))
	}
	slices.SortStableFunc(p.groups[tag], func(a, b *call) int { return cmp.Compare(a.Serial, b.Serial) })
}

// firstNamed returns the keys of a group's calls, and when the first call on each was sent.
func firstNamed(calls []*call) map[string]int64 {
	named := map[string]int64{}
	for _, c := range calls {
		for _, args := range c.Commands {
			for _, key := range keysOf(args) {
				named[key] = min(cmp.Or(named[key], forever), c.sent)
			}
		}
	}
	return named
}

func keysOf(args []string) []string {
	switch key, _, known := describe(args); {
	case !known:
		return nil
	case scriptOf(args) != "":
		return args[3:5]
	default:
		return []string{key}
	}
}
