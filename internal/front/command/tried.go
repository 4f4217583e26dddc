package command

// A transaction across partitions tries some commands at a lender, before the moment at which it takes effect. This file
// lets its home bring what they did with time up to that moment.

import (
	"maps"
	"slices"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/storage/timeline"
)

// Lifetimes is the deadlines, of keys or their fields, and the stamps (timeline_times.go) that were counted from a Tx's time.
type Lifetimes struct {
	byKey map[string]map[int64]bool
	// slackMs is how much later a key's commands would have to run to do or say something else, or 0.
	slackMs map[string]int64
	// conditionsMs is the same for GT and LT alone.
	conditionsMs map[string]int64
}

func (l *Lifetimes) add(key []byte, deadline int64) {
	if l != nil {
		l.of(key)[deadline] = true
	}
}

func (l *Lifetimes) of(key []byte) map[int64]bool {
	if l.byKey == nil {
		l.byKey, l.slackMs, l.conditionsMs = map[string]map[int64]bool{}, map[string]int64{}, map[string]int64{}
	}
	if l.byKey[string(key)] == nil {
		l.byKey[string(key)] = map[int64]bool{}
	}
	return l.byKey[string(key)]
}

// holdsFor notes that a command on a key would have gone otherwise so much later.
func (l *Lifetimes) holdsFor(key []byte, ms int64) {
	if l != nil {
		l.of(key)
		tighten(l.slackMs, key, ms)
	}
}

func tighten(slacks map[string]int64, key []byte, ms int64) {
	if slack := slacks[string(key)]; ms != 0 && (slack == 0 || ms < slack) {
		slacks[string(key)] = ms
	}
}

// show notes that a reply has one of a key's times where Reply cannot move it.
func (l *Lifetimes) show(key []byte, ms int64) {
	if l != nil && l.byKey[string(key)][ms] {
		l.holdsFor(key, 1)
	}
}

// compare notes that a command went by the order of two of a key's deadlines.
func (l *Lifetimes) compare(key []byte, a, b int64) {
	if l == nil {
		return
	}
	moves, first, last := l.byKey[string(key)], min(a, b), max(a, b)
	if moves[first] && !moves[last] {
		l.holdsFor(key, last-first)
		tighten(l.conditionsMs, key, last-first)
	}
}

// carry follows a key's deadlines and stamps to its copy or its new name.
func (l *Lifetimes) carry(tx *store.Tx, from, to []byte) {
	if l == nil || l.byKey[string(from)] == nil {
		return
	}
	given := l.byKey[string(from)]
	for ms := range given {
		if ms <= tx.Now() { // as only a stamp is
			l.add(to, ms)
		}
	}
	if v, _ := tx.Peek(from); given[v.Deadline()] {
		l.add(to, v.Deadline())
	}
	for _, deadline := range tx.FieldDeadlines(from).All() {
		if given[deadline] {
			l.add(to, deadline)
		}
	}
}

// Append writes | key | count | deadline ... | slack | that of conditions | for each key.
func (l *Lifetimes) Append(b []byte) []byte {
	for _, key := range slices.Sorted(maps.Keys(l.byKey)) {
		b = record.AppendNumbers(record.AppendElement(b, []byte(key)), uint64(len(l.byKey[key])))
		for _, deadline := range slices.Sorted(maps.Keys(l.byKey[key])) {
			b = record.AppendNumbers(b, uint64(deadline))
		}
		b = record.AppendNumbers(b, uint64(l.slackMs[key]), uint64(l.conditionsMs[key]))
	}
	return b
}

// Read takes all that is left of f.
func (l *Lifetimes) Read(f *record.Fields) {
	for len(f.Rest) > 0 && f.Err == nil {
		key := f.Element()
		for n := f.Number(); n > 0 && f.Err == nil; n-- {
			l.add(key, int64(f.Number()))
		}
		l.holdsFor(key, int64(f.Number()))
		tighten(l.conditionsMs, key, int64(f.Number()))
	}
}

// Trial is when some commands were tried and when they take effect, by their own partition's time.
type Trial struct {
	TriedMs, EffectMs int64
	Lifetimes
}

// Unsettled returns the keys whose commands might do something else after so many times the trial's delay.
// In a busy Redis stream some entry becomes idle during every loan. So if values cannot travel, only GT and LT count, and
// such an entry is left for the next claim.
func (t *Trial) Unsettled(delays int64, canTravel bool) (keys []string) {
	slacks := t.conditionsMs
	if canTravel {
		slacks = t.slackMs
	}
	for key, slack := range slacks {
		if slack <= delays*(t.EffectMs-t.TriedMs) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (t *Trial) moved(key []byte, tried int64) int64 {
	if t.byKey[string(key)][tried] {
		return record.ShiftDeadline(tried, t.EffectMs-t.TriedMs)
	}
	return tried
}

// Changes returns the commands' changes, with their lifetimes and idle times counted from when they take effect.
func (t *Trial) Changes(tried []byte) []byte {
	if t.byKey == nil {
		return tried
	}
	return timeline.MoveTimes(record.MoveDeadlines(tried, t.moved), t.moved)
}

// deadlineReads has the commands that tell a deadline, and the form of each that tells it exactly.
var deadlineReads = map[string]struct {
	unit  *timeUnit
	exact string
}{
	"ttl": {seconds, "pttl"}, "pttl": {milliseconds, "pttl"}, "expiretime": {unixSeconds, "pttl"}, "pexpiretime": {unixMilliseconds, "pttl"},
	"httl": {seconds, "hpttl"}, "hpttl": {milliseconds, "hpttl"}, "hexpiretime": {unixSeconds, "hpttl"}, "hpexpiretime": {unixMilliseconds, "hpttl"},
}

// ToTry returns the command that a lender is to try for this one.
func (s *Spec) ToTry(args [][]byte) [][]byte {
	if read, is := deadlineReads[s.Name]; is {
		return append([][]byte{[]byte(read.exact)}, args[1:]...)
	}
	return args
}

// Reply returns a command's, given that to what ToTry made of it.
func (t *Trial) Reply(c *Call, s *Spec, args [][]byte, tried []byte) []byte {
	idle := func(key []byte, ms int64) int64 { return max(t.EffectMs-t.moved(key, t.TriedMs-ms), 0) }
	switch unit := deadlineReads[s.Name].unit; {
	case s.Name == "xpending" && len(args) > 3:
		return replaceNumbers(tried, []bool{true, false}, func(ms int64) int64 { return idle(args[1], ms) })
	case s.Name == "xinfo|consumers":
		return replaceNumbers(tried, []bool{false, true, true}, func(ms int64) int64 { return idle(args[2], ms) })
	case unit != nil:
		return replaceNumbers(tried, []bool{true}, func(ms int64) int64 {
			deadline := t.moved(args[1], t.TriedMs+ms)
			if unit.absolute {
				return unit.round(shift(deadline, -c.skewMs()))
			}
			return unit.round(max(deadline-t.EffectMs, 1)) // a key on loan does not expire
		})
	}
	return tried
}

// replaceNumbers replaces those of a reply's integers that a repeating pattern picks, unless they are negative.
func replaceNumbers(reply []byte, picks []bool, replace func(int64) int64) []byte {
	var w resp.Writer
	count := 0
	for e, rest, ok := resp.CutElement(reply); ok; e, rest, ok = resp.CutElement(reply) {
		if n, _ := resp.ParseInt(e.Text); e.Kind == ':' && n >= 0 && picks[count%len(picks)] {
			w.Int(replace(n))
		} else {
			w.Raw(reply[:len(reply)-len(rest)])
		}
		if reply = rest; e.Kind == ':' {
			count++
		}
	}
	return w.Buf
}
