package command

// A transaction across partitions tries some commands at a lender, before the moment at which it takes effect. This file
// lets its home bring what they did with time up to that moment.

import (
	"maps"
	"slices"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Lifetimes is the deadlines, of keys or their fields, that were counted from a Tx's time.
type Lifetimes struct {
	byKey map[string]map[int64]bool
	// slackMs is how much later a key's would have to be for a GT or LT to be judged otherwise, or 0.
	slackMs map[string]int64
}

func (l *Lifetimes) add(key []byte, deadline int64) {
	if l == nil {
		return
	}
	if l.byKey == nil {
		l.byKey, l.slackMs = map[string]map[int64]bool{}, map[string]int64{}
	}
	if l.byKey[string(key)] == nil {
		l.byKey[string(key)] = map[int64]bool{}
	}
	l.byKey[string(key)][deadline] = true
}

// compare notes that a command went by the order of two of a key's deadlines.
func (l *Lifetimes) compare(key []byte, a, b int64) {
	if l == nil {
		return
	}
	moves, first, last := l.byKey[string(key)], min(a, b), max(a, b)
	if slack := l.slackMs[string(key)]; moves[first] && !moves[last] && (slack == 0 || last-first < slack) {
		l.slackMs[string(key)] = last - first
	}
}

// carry follows a key's deadlines to its copy or its new name.
func (l *Lifetimes) carry(tx *store.Tx, from, to []byte) {
	if l == nil || l.byKey[string(from)] == nil {
		return
	}
	given := l.byKey[string(from)]
	if v, _ := tx.Peek(from); given[v.Deadline()] {
		l.add(to, v.Deadline())
	}
	for _, deadline := range tx.FieldDeadlines(from).All() {
		if given[deadline] {
			l.add(to, deadline)
		}
	}
}

// Append writes | key | count | deadline ... | slack | for each key.
func (l *Lifetimes) Append(b []byte) []byte {
	for _, key := range slices.Sorted(maps.Keys(l.byKey)) {
		b = record.AppendNumbers(record.AppendElement(b, []byte(key)), uint64(len(l.byKey[key])))
		for _, deadline := range slices.Sorted(maps.Keys(l.byKey[key])) {
			b = record.AppendNumbers(b, uint64(deadline))
		}
		b = record.AppendNumbers(b, uint64(l.slackMs[key]))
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
		if slack := int64(f.Number()); slack != 0 && l.slackMs != nil {
			l.slackMs[string(key)] = slack
		}
	}
}

// Trial is when some commands were tried and when they take effect, by their own partition's time.
type Trial struct {
	TriedMs, EffectMs int64
	Lifetimes
}

// Unsettled returns the keys whose commands might do something else after so many times the trial's delay.
func (t *Trial) Unsettled(delays int64) (keys []string) {
	for key, slack := range t.slackMs {
		if slack <= delays*(t.EffectMs-t.TriedMs) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (t *Trial) deadline(key []byte, tried int64) int64 {
	if t.byKey[string(key)][tried] {
		return record.ShiftDeadline(tried, t.EffectMs-t.TriedMs)
	}
	return tried
}

// Changes returns the commands' changes, with their lifetimes counted from when they take effect.
func (t *Trial) Changes(tried []byte) []byte {
	if t.byKey == nil {
		return tried
	}
	return record.MoveDeadlines(tried, t.deadline)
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
	unit := deadlineReads[s.Name].unit
	if unit == nil {
		return tried
	}
	var w resp.Writer
	for e, rest, ok := resp.CutElement(tried); ok; e, rest, ok = resp.CutElement(tried) {
		ms, _ := resp.ParseInt(e.Text)
		switch deadline := t.deadline(args[1], t.TriedMs+ms); {
		case e.Kind != ':' || ms < 0:
			w.Raw(tried[:len(tried)-len(rest)])
		case unit.absolute:
			w.Int(unit.round(shift(deadline, -c.skewMs())))
		default:
			w.Int(unit.round(max(deadline-t.EffectMs, 1))) // a key on loan does not expire
		}
		tried = rest
	}
	return w.Buf
}
