package topics

import (
	"slices"
	"strconv"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/pubsub"
)

// A change of a pattern asks every feed again, though their nodes have all else that a LISTEN.FROM says. So those asks go
// together, as one LISTEN.AGAIN to each node.

// repeats is one that has yet to be sent.
type repeats struct {
	to    *link.Link
	words []string
}

func (l *listener) termsOf(f *feed) terms { return terms{f.keys+l.wideKeys > 0, f.watches > 0} }

func (l *listener) mayRepeat(f *feed) bool {
	return f.open && len(f.waiting) > 0 && f.terms == l.termsOf(f) && l.nodes.Level >= format.Level5
}

// repeat takes the place of ask.
func (l *listener) repeat(p int) {
	f := &l.feeds[p]
	i := slices.IndexFunc(l.again, func(r repeats) bool { return r.to == f.link && len(r.words) < 3*pubsub.MaxAsks })
	if i < 0 {
		i, l.again = len(l.again), append(l.again, repeats{f.link, []string{"LISTEN.AGAIN"}})
	}
	l.brief(f.link, f)
	l.serial++
	f.owed, f.unanswered = false, l.serial
	l.again[i].words = append(l.again[i].words, strconv.Itoa(p), strconv.FormatUint(f.tag, 10), strconv.FormatUint(l.serial, 10))
}

func (l *listener) sendRepeats() {
	for _, r := range l.again {
		if r.to.Command(r.words...); r.to.QuietSince == 0 {
			r.to.QuietSince = l.nodes.Now
		}
	}
	l.again = nil
}
