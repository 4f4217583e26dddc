package pubsub

import (
	"maps"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/storage/record"
)

// Index finds who is subscribed to a message. The zero value is empty.
type Index[T any] struct {
	entries  [len(Kinds)]map[string]*Entry[T]
	peaks    [len(Kinds)]int // of those
	patterns []*Entry[T]     // only ever appended to or replaced, so that Candidates can share it. A few may have no members.
	// searchers is the weight of the patterns that may read the whole of a name.
	searchers int
}

// Entry is a topic that has members.
type Entry[T any] struct {
	Topic
	Members []*Member[T]
	// Subscribers is the sum of theirs.
	Subscribers int

	matches   func(channel []byte) bool
	keys      bool
	searching int // its searchWeight
}

// Member is one holder's part in a topic.
type Member[T any] struct {
	*Entry[T]
	Holder T
	count  int
	place  int // among the entry's
}

// Count is how many subscribers the member stands for.
func (m *Member[T]) Count() int { return m.count }

// SetCount changes that.
func (m *Member[T]) SetCount(n int) { m.Subscribers, m.count = m.Subscribers+n-m.count, n }

// Find returns a topic's entry, or nil.
func (x *Index[T]) Find(t Topic) *Entry[T] { return x.entries[t.Kind][t.Name] }

// Len counts the topics of a kind.
func (x *Index[T]) Len(k Kind) int { return len(x.entries[k]) }

// SubscribedPatterns counts those that have a subscriber, and not only members that stand for none.
func (x *Index[T]) SubscribedPatterns() (count int) {
	for _, e := range x.patterns {
		if e.Subscribers > 0 {
			count++
		}
	}
	return count
}

// Names lists the topics of a kind, in any order.
func (x *Index[T]) Names(k Kind) []string { return slices.Collect(maps.Keys(x.entries[k])) }

// Add gives a topic a member, whose count is 0.
func (x *Index[T]) Add(t Topic, holder T) *Member[T] {
	e := x.Find(t)
	if e == nil {
		if e = (&Entry[T]{Topic: t}); x.entries[t.Kind] == nil {
			x.entries[t.Kind] = map[string]*Entry[T]{}
		}
		if x.entries[t.Kind][t.Name] = e; t.Kind == Pattern {
			_, e.keys = t.Source()
			e.matches, x.patterns = command.Matcher([]byte(t.Name)), append(x.patterns, e)
			e.searching = t.searchWeight()
			x.searchers += e.searching
		}
	}
	m := &Member[T]{Entry: e, Holder: holder, place: len(e.Members)}
	e.Members = append(e.Members, m)
	return m
}

// Remove undoes Add.
func (x *Index[T]) Remove(m *Member[T]) {
	e, last := m.Entry, len(m.Members)-1
	m.SetCount(0)
	e.Members[m.place], e.Members[last].place = e.Members[last], m.place
	if e.Members = slices.Delete(e.Members, last, last+1); last > 0 {
		return
	}
	x.searchers -= e.searching
	delete(x.entries[e.Kind], e.Name)
	x.entries[e.Kind] = Shrunk(x.entries[e.Kind], &x.peaks[e.Kind])
	// To replace the list each time would make dropping many patterns take seconds.
	if len(x.patterns) > x.Len(Pattern)+x.Len(Pattern)/8 {
		x.patterns = slices.DeleteFunc(slices.Clone(x.patterns), func(other *Entry[T]) bool { return len(other.Members) == 0 })
	}
}

// Every message is matched on threads that all subscribers share, so the work for one must be bounded.
const (
	freeNameBytes, maxSearchedBytes = 1 << 10, 4 << 20
	errTextTooMuchMatching          = "ERR the channel's name is too long for so many patterns: its length times the number of those with several stars is at most 4,194,304"
)

// Candidates are the entries that a message may be for. The Index may change while they are matched, which can take long.
type Candidates[T any] struct {
	channel   *Entry[T]
	patterns  []*Entry[T]
	searchers int // as the Index's. Cut does not keep it.
}

// Candidates returns those of a message.
func (x *Index[T]) Candidates(m *record.Message) Candidates[T] {
	return Candidates[T]{x.entries[KindOf(m.Sharded)][string(m.Channel)], x.patterns, x.searchers}
}

// Narrow leaves out the searching patterns of which no member may hear the message, if they would take long to match.
// The Index must not change meanwhile.
func (c Candidates[T]) Narrow(m *record.Message, mayHear func(*Member[T]) bool) Candidates[T] {
	const quickBytes = 256 << 10
	if m.Sharded || len(m.Channel)*c.searchers <= quickBytes {
		return c
	}
	few := Candidates[T]{channel: c.channel}
	for _, e := range c.patterns {
		if e.searching == 0 || slices.ContainsFunc(e.Members, mayHear) {
			few.patterns, few.searchers = append(few.patterns, e), few.searchers+e.searching
		}
	}
	return few
}

// Refusal returns the error for a message that would take too long to match, or "".
func (c Candidates[T]) Refusal(m *record.Message) string {
	if !m.Sharded && len(m.Channel) > freeNameBytes && len(m.Channel)*c.searchers > maxSearchedBytes {
		return errTextTooMuchMatching
	}
	return ""
}

// Skim is Match for a message that cannot be refused. If that would take too long, the searching patterns are taken to
// match, so whoever gets the message must match it again.
func (c Candidates[T]) Skim(found []*Entry[T], m *record.Message) []*Entry[T] {
	return c.match(found, m, c.Refusal(m) != "")
}

// Cut splits off the first candidates, whose patterns read about so many bytes of a message's channel at most.
// It also returns how many they may read.
func (c Candidates[T]) Cut(m *record.Message, bytes int) (first, rest Candidates[T], cost int) {
	const endsBytes = 256 // about the most that a pattern reads if it does not search
	if m.Sharded {
		return c, rest, 0
	}
	n := 0
	for ; n < len(c.patterns) && cost < bytes; n++ {
		cost += 1 + max(c.patterns[n].searching*len(m.Channel), min(len(m.Channel), endsBytes))
	}
	return Candidates[T]{channel: c.channel, patterns: c.patterns[:n]}, Candidates[T]{patterns: c.patterns[n:]}, cost
}

// Empty reports whether there are none.
func (c Candidates[T]) Empty() bool { return c.channel == nil && len(c.patterns) == 0 }

// Match appends the entries that the message is for: its channel's, and then the patterns'.
func (c Candidates[T]) Match(found []*Entry[T], m *record.Message) []*Entry[T] {
	return c.match(found, m, false)
}

func (c Candidates[T]) match(found []*Entry[T], m *record.Message, skims bool) []*Entry[T] {
	if c.channel != nil {
		found = append(found, c.channel)
	}
	if m.Sharded || len(c.patterns) == 0 {
		return found
	}
	_, isKeyEvent := command.ParseKeyChannel(m.Channel)
	for _, e := range c.patterns {
		if (e.keys || !isKeyEvent) && (skims && e.searching > 0 || e.matches(m.Channel)) {
			found = append(found, e)
		}
	}
	return found
}
