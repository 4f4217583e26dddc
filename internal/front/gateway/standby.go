package gateway

import (
	"slices"
	"strconv"

	"example.com/baton/internal/front/pubsub"
)

// PUBLISH returns a count of subscribers, and a new active must give that before a slow listener has come over to it.
// So a feed tells its topics to every node that has a copy of its partition: its standbys. The active names those at
// each ask, and any change of them starts an epoch, which makes the feed ask again. The feed then vouches for the nodes
// that have taken its topics, and the active admits no new copy before that, unless the listener seems to have failed.

// learnCopies takes the addresses of a feed's standbys.
func (l *listener) learnCopies(f *feed, addrs []string) {
	if slices.EqualFunc(f.standbys, addrs, func(to *link, addr string) bool { return to.addr == addr }) {
		return
	}
	var links []*link
	for _, addr := range addrs {
		to := l.account.linkTo(addr)
		to.hurry()
		links = append(links, to)
	}
	f.setStandbys(links)
	l.retract(f)
	l.briefStandbys(f)
}

func (f *feed) setStandbys(links []*link) {
	for _, to := range f.standbys {
		to.standbyFor--
	}
	f.standbys = links
	for _, to := range f.standbys {
		to.standbyFor++
	}
}

// briefStandbys does not wait for a link to be up. A node that has restarted takes topics long before it serves.
func (l *listener) briefStandbys(f *feed) {
	for _, to := range f.standbys {
		if to.identified || to.socket != nil && l.arrivals == nil && !l.namesLimits { // only its identity says whether it takes those
			l.brief(to, f)
		}
	}
}

// brief tells a node the topics that a feed may have messages on, unless it knows them.
func (l *listener) brief(to *link, f *feed) {
	if !to.toldName {
		to.toldName = true
		to.command("LISTEN.AS", to.nameFor(l.name))
	}
	var untold []pubsub.Topic
	if !to.toldWide {
		to.toldWide, untold = true, inOrder(l.wide)
	}
	if !slices.Contains(f.told, to) {
		f.told, untold = append(f.told, to), append(untold, inOrder(f.topics)...)
	}
	for _, t := range untold {
		l.tell(to, t, l.index.Find(t), l.recentArrivals(t)...)
	}
	if len(untold) > 0 {
		to.endBrief()
	}
}

// nameFor returns a listener's name on this link. Two addresses may lead to one node.
func (l *link) nameFor(listener string) string { return listener + " " + l.addr }

// endBrief has the node say when it has taken all that it has been told.
func (l *link) endBrief() {
	l.briefs++
	l.command("PING", strconv.FormatInt(l.briefs, 10))
}

// vouch tells a feed's active which standbys know its topics, if that has changed.
func (l *listener) vouch(p int) {
	f := &l.feeds[p]
	var room [8]*link
	knowing := room[:0]
	for _, to := range f.standbys {
		if slices.Contains(f.told, to) && (to.briefed == to.briefs || slices.Contains(f.vouched, to)) {
			knowing = append(knowing, to)
		}
	}
	if f.link == nil || slices.Equal(knowing, f.vouched) {
		return
	}
	f.vouched = append(f.vouched[:0], knowing...)
	words := []string{"LISTEN.TOLD", strconv.Itoa(p)}
	for _, to := range knowing {
		words = append(words, to.addr)
	}
	f.link.command(words...)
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
