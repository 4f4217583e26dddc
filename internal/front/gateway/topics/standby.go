package topics

import (
	"slices"
	"strconv"

	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/pubsub"
)

// PUBLISH returns a count of subscribers, and a new active must give that before a slow listener has come over to it.
// So a feed tells its topics to every node that has a copy of its partition: its standbys. The active names those at
// each ask, and any change of them starts an epoch, which makes the feed ask again. The feed then vouches for the nodes
// that have taken its topics, and the active admits no new copy before that, unless the listener seems to have failed.

// learnCopies takes the addresses of a feed's standbys.
func (l *listener) learnCopies(f *feed, addrs []string) {
	if slices.EqualFunc(f.standbys, addrs, func(to *link.Link, addr string) bool { return to.Addr == addr }) {
		return
	}
	var links []*link.Link
	for _, addr := range addrs {
		to := l.nodes.LinkTo(addr)
		to.Hurry()
		links = append(links, to)
	}
	f.setStandbys(links)
	l.retract(f)
	l.briefStandbys(f)
}

func (f *feed) setStandbys(links []*link.Link) {
	for _, to := range f.standbys {
		to.StandbyFor--
	}
	f.standbys = links
	for _, to := range f.standbys {
		to.StandbyFor++
	}
}

// briefStandbys does not wait for a link to be up. A node that has restarted takes topics long before it serves.
func (l *listener) briefStandbys(f *feed) {
	for _, to := range f.standbys {
		if to.Identified || to.Socket != nil && l.arrivals == nil && !l.namesLimits { // only its identity says whether it takes those
			l.brief(to, f)
		}
	}
}

// brief tells a node the topics that a feed may have messages on, unless it knows them.
func (l *listener) brief(to *link.Link, f *feed) {
	if !to.ToldName {
		to.ToldName = true
		to.Command("LISTEN.AS", nameOn(to, l.name))
	}
	var untold []pubsub.Topic
	if !to.ToldWide {
		to.ToldWide, untold = true, inOrder(l.wide)
	}
	if !slices.Contains(f.told, to) {
		f.told, untold = append(f.told, to), append(untold, inOrder(f.topics)...)
	}
	for _, t := range untold {
		l.tell(to, t, l.index.Find(t), l.recentArrivals(t)...)
	}
	if len(untold) > 0 {
		to.EndBrief()
	}
}

// nameOn returns a listener's name on a link. Two addresses may lead to one node.
func nameOn(l *link.Link, listener string) string { return listener + " " + l.Addr }

// vouch tells a feed's active which standbys know its topics, if that has changed.
func (l *listener) vouch(p int) {
	f := &l.feeds[p]
	var room [8]*link.Link
	knowing := room[:0]
	for _, to := range f.standbys {
		if slices.Contains(f.told, to) && (to.Briefed == to.Briefs || slices.Contains(f.vouched, to)) {
			knowing = append(knowing, to)
		}
	}
	if f.link == nil || slices.Equal(knowing, f.vouched) {
		return
	}
	f.vouched = append(f.vouched[:0], knowing...)
	words := []string{"LISTEN.TOLD", strconv.Itoa(p)}
	for _, to := range knowing {
		words = append(words, to.Addr)
	}
	f.link.Command(words...)
}

// retract takes a feed's topics back from the nodes that no longer need them.
func (l *listener) retract(f *feed) {
	kept := f.told[:0]
	for _, to := range f.told {
		if to == f.link || slices.Contains(f.standbys, to) {
			kept = append(kept, to)
			continue
		}
		for _, t := range inOrder(f.topics) {
			l.tell(to, t, nil)
		}
	}
	f.told = kept
}
