package check

import (
	"maps"
	"slices"
	"strings"
)

// A crossing is a transaction, script or command whose keys are in several groups, and which is atomic as a whole. It is
// judged twice. Each group's search gets that group's part, which shows that the part ran once, gave its replies, and is
// in the stream unless the call was refused. Then the parts are put together again: all or none must have run
// (checkAllOrNone), and at one moment (serial.go).

// ScriptExchange swaps ARGV[1] into the string KEYS[1], and appends ARGV[2] to the string KEYS[2], of another group.
const ScriptExchange = `return {redis.call('SET',KEYS[1],ARGV[1],'GET'),redis.call('APPEND',KEYS[2],ARGV[2])}`

// PartMark is what a crossing with this mark writes in one of its groups.
func PartMark(mark string, part int) string {
	return strings.TrimSuffix(mark, ">") + "/" + show(part) + ">"
}

// watchedKey is one that a connection watches, and the first read of it since.
type watchedKey struct {
	key  string
	read *call
}

// crossings takes calls apart, in the order of each connection, and gathers what each partition says of the parts.
type crossings struct {
	watches   map[connID][]watchedKey
	all       map[int]*crossing // by serial
	sightings []sighting
	order     precedence
}

// crossing is what the partitions so far have said of one.
type crossing struct {
	shown, missing string // the marks of a part that is in a stream, and of one that is surely not
	// It has changed all of the surely partitions, and none but the perhaps.
	surely, perhaps []int
	run             *run // or nil
}

func newCrossings() crossings {
	return crossings{watches: map[connID][]watchedKey{}, all: map[int]*crossing{}, order: newPrecedence()}
}

// split returns a call's part in each group that it names or watches. That is the call itself if there is only one.
func (k *checker) split(c *call) []*call {
	if !c.Relayed {
		return []*call{c}
	}
	watched := k.crossings.follow(c)
	commands, replies := plainCommands(c)
	tags := tagsOf(commands, watched)
	if len(tags) < 2 && !isCrossingForm(c.args()) {
		return []*call{c}
	}
	if c.args()[0] != "WATCH" {
		c.Crosses = true
		for _, w := range watched {
			c.Watched = append(c.Watched, w.key)
		}
		k.report.Crossings++
		k.crossings.all[c.Serial] = &crossing{}
	}
	var parts []*call
	for _, tag := range tags {
		parts = append(parts, k.partOf(c, tag, commands, replies, watched))
	}
	return parts
}

// follow notes a WATCH, and the reads that follow it. It returns the keys that a transaction depends on.
func (x *crossings) follow(c *call) (watched []watchedKey) {
	switch args := c.args(); {
	case args[0] == "WATCH":
		for _, key := range args[1:] {
			x.watches[c.conn] = append(x.watches[c.conn], watchedKey{key: key})
		}
	case args[0] == "GET" && c.Fate == answered:
		for i, w := range x.watches[c.conn] {
			if w.key == args[1] && w.read == nil {
				x.watches[c.conn][i].read = c
			}
		}
	case args[0] == "MULTI":
		watched = x.watches[c.conn]
		delete(x.watches, c.conn)
	}
	return watched
}

// isCrossingForm reports whether the model knows a command only by its parts.
func isCrossingForm(args []string) bool {
	return args[0] == "SMOVE" && len(args) == 4 || len(args) == 7 && scriptOf(args) == ScriptExchange
}

// plainCommands returns commands of one key each that do what a call does, and the replies that they must give.
func plainCommands(c *call) (commands [][]string, replies []any) {
	replies, _ = c.Reply.([]any)
	switch args := c.args(); {
	case len(c.Commands) > 2:
		commands = c.Commands[1 : len(c.Commands)-1]
	case args[0] == "WATCH":
		for _, key := range args[1:] {
			commands, replies = append(commands, []string{"WATCH", key}), append(replies, c.Reply)
		}
	case !isCrossingForm(args):
		return [][]string{args}, []any{c.Reply}
	case args[0] != "SMOVE":
		commands = [][]string{{"SET", args[3], args[5], "GET"}, {"APPEND", args[4], args[6]}}
	case c.Reply == int64(0):
		return [][]string{{"SREM", args[1], args[3]}}, []any{c.Reply}
	default:
		return [][]string{{"SREM", args[1], args[3]}, {"SADD", args[2], args[3]}}, []any{c.Reply, anyReply{}}
	}
	if len(replies) != len(commands) {
		replies = slices.Repeat([]any{Error{"no reply for each command"}}, len(commands)) // which no answered part can give
	}
	return commands, replies
}

func tagsOf(commands [][]string, watched []watchedKey) (tags []string) {
	var keys []string
	for _, args := range commands {
		key, _, _ := describe(args)
		keys = append(keys, key)
	}
	for _, w := range watched {
		keys = append(keys, w.key)
	}
	for _, key := range keys {
		if !slices.Contains(tags, Tag(key)) {
			tags = append(tags, Tag(key))
		}
	}
	return tags
}

func (k *checker) partOf(c *call, tag string, commands [][]string, replies []any, watched []watchedKey) *call {
	event, part := *c.Event, *c
	part.Event = &event
	event.Who, event.Mark, event.Commands = c.Who+", part of a crossing", "", nil
	var own []any
	for _, w := range watched { // which must be as they were read
		if Tag(w.key) != tag {
			continue
		}
		event.Commands, own = append(event.Commands, []string{"GET", w.key}), append(own, anyReply{})
		if w.read != nil {
			own[len(own)-1] = w.read.Reply
		}
	}
	for i, args := range commands {
		if key, _, _ := describe(args); Tag(key) != tag {
			continue
		}
		event.Commands, own = append(event.Commands, args), append(own, replies[i])
		if j := slices.IndexFunc(args, c.marksPart); j >= 0 {
			event.Mark = args[j]
		}
	}
	if c.args()[0] != "WATCH" {
		event.Commands = slices.Concat([][]string{{"MULTI"}}, event.Commands, [][]string{{"EXEC"}})
		if c.Fate == answered {
			event.Reply = own
		}
	}
	k.noteMark(&part)
	return &part
}

func (c *call) marksPart(arg string) bool {
	return c.Mark != "" && strings.HasPrefix(arg, strings.TrimSuffix(c.Mark, ">")+"/")
}

// noteCrossings keeps what checkCrossings needs of a partition.
func (k *checker) noteCrossings(p *partition) {
	if len(k.crossings.all)+len(k.sweeps.censuses)+len(k.sweeps.tallies) == 0 {
		return
	}
	var shown []shownPart
	for _, part := range p.calls {
		if !part.Crosses {
			continue
		}
		x, change := k.crossings.all[part.Serial], p.marks[part.Mark]
		x.perhaps = append(x.perhaps, p.id)
		switch {
		case !k.afterLoss(part):
		case change != nil:
			if x.shown = part.Mark; change.Seq > 0 {
				x.surely, shown = append(x.surely, p.id), append(shown, shownPart{change.Seq, part.Serial})
			}
		case surelyMarks(part) && !k.cutShort && p.seenWholeAfter(part.sent):
			x.missing = part.Mark
		}
	}
	k.noteSightings(p, shown)
	for _, tag := range slices.Sorted(maps.Keys(p.groups)) {
		named := firstNamed(p.groups[tag])
		if slices.ContainsFunc(p.groups[tag], func(c *call) bool { return !k.afterLoss(c) }) {
			k.countUnjudged(named)
			continue
		}
		keys := slices.Sorted(maps.Keys(named))
		versions := k.crossings.order.addGroup(p, tag, keys)
		for _, key := range keys {
			k.checkSwept(p, key, versions[key], named[key])
		}
	}
}

// checkCrossings judges what no group's search can.
func (k *checker) checkCrossings() {
	k.checkAllOrNone()
	k.checkParts()
	k.checkSerial()
	k.checkTallies()
}

// checkAllOrNone requires that a crossing which is in one group's stream is in those of all that it writes. Only this rule
// can tell that of a call in doubt.
func (k *checker) checkAllOrNone() {
	for _, serial := range slices.Sorted(maps.Keys(k.crossings.all)) {
		if x := k.crossings.all[serial]; x.shown != "" && x.missing != "" {
			k.violate(RuleWhole, "%s is in a stream, but %s is not", x.shown, x.missing).by(k.recall(serial))
		}
	}
}

// surelyMarks reports whether a part that runs leaves its mark in its keys.
func surelyMarks(part *call) bool {
	last := part.Commands[len(part.Commands)-2]
	plain := len(last) == 3 || len(last) == 4 && last[3] == "GET"
	return (last[0] == "SET" || last[0] == "APPEND") && plain && last[2] == part.Mark
}

// seenWholeAfter reports whether consumers got every change that was made after some time.
func (p *partition) seenWholeAfter(t int64) bool {
	end := p.gaps[len(p.gaps)-1]
	drained := len(p.views) > 0 && !slices.ContainsFunc(p.views, func(v view) bool { return v.Saved >= end.seq })
	return drained && !slices.ContainsFunc(p.gaps, func(gap step) bool { return gap.first != nil && gap.first.got >= t })
}
