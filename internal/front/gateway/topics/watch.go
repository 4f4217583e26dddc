package topics

import (
	"slices"
	"time"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
)

// silentTime is how long a watched feed may leave an ask unanswered. Others may be writing to a partition that this
// gateway cannot reach, so its watchers are then told that they have missed something. A failover takes less.
const silentTime = 1750 * time.Millisecond

// Watch is the gateway's own subscription to key events. Nobody counts it as a subscriber, and it outlasts a gap.
type Watch struct {
	listener *listener
	member   *member
	owner    Watcher
	serial   uint64
}

// Watcher is the owner of a watch. Its calls must neither begin nor end one, except for Crowded.
type Watcher interface {
	// Heard is given a key event.
	Heard(*pubsub.Notice)
	// Missed says that keys may have changed with no event, by a flush or in a gap.
	Missed(flushed bool)
	// Assured says that the watch now Covers one more partition.
	Assured()
	// Crowded says that a node has too many topics. It reports whether it has ended the watch.
	Crowded() bool
}

// assurance is how far a feed's node has vouched for the watches.
type assurance struct {
	watches  int
	assured  uint64       // the last ask that was answered, or 0 since a gap
	wanted   uint64       // the ask that must be
	dueSince host.Instant // since when an answer has been awaited, or 0
	byNode   bool         // that answer was a node's, and not the map's word that the database is unused
	unsure   []*Watch     // of its own topics, those that are later than assured
	behind   []catchUp    // oldest first
}

// catchUp waits for the answer to an ask.
type catchUp struct {
	serial uint64
	then   func()
}

// NewWatch returns nil if the nodes would not take the topic, or there is no map yet.
func NewWatch(a *link.Nodes, t pubsub.Topic, owner Watcher) *Watch {
	if a.Level < format.Level5 {
		return nil
	}
	l := listening(a)
	if t.Refusal(nil) != "" || l.withheld(t) != "" || l.index.Find(t) == nil && !l.quota.Charge(t, 1) {
		return nil
	}
	l.serial++
	w := &Watch{listener: l, owner: owner, serial: l.serial}
	w.member = l.index.Add(t, subscription{watch: w})
	l.list(t)
	l.recount(t)
	feeds := l.sources(t)
	for i := range feeds {
		feeds[i].watches++
		l.expect(&feeds[i])
	}
	if l.wide[t] {
		l.wideWatches = append(l.wideWatches, w)
	} else {
		feeds[0].unsure = append(feeds[0].unsure, w)
	}
	return w
}

// End must be the last call.
func (w *Watch) End() {
	l, m, isW := w.listener, w.member, func(other *Watch) bool { return other == w }
	feeds := l.sources(m.Topic)
	for i := range feeds {
		if feeds[i].watches--; feeds[i].watches == 0 {
			feeds[i].caughtUp(l.serial)
		}
	}
	if l.wide[m.Topic] {
		l.wideWatches = slices.DeleteFunc(l.wideWatches, isW)
	} else if i := slices.IndexFunc(feeds[0].unsure, isW); i == 0 { // the oldest, as in an outage
		feeds[0].unsure = feeds[0].unsure[1:]
	} else if i > 0 {
		feeds[0].unsure = slices.Delete(feeds[0].unsure, i, i+1)
	}
	if l.index.Remove(m); len(m.Members) == 0 {
		l.quota.Charge(m.Topic, -1)
	}
	l.recount(m.Topic)
	l.list(m.Topic)
}

// Covers reports whether the owner will be told of every change that is made in a slot from now on, or with
// pubsub.Everywhere in any. If not, it returns since when the nodes have been asked to see to that.
func (w *Watch) Covers(slot int) (covers bool, askedAt host.Instant) {
	l, feeds := w.listener, w.listener.feeds
	if slot != pubsub.Everywhere {
		feeds = feeds[l.nodes.Settings.PartitionOf(slot):][:1]
	}
	for i := range feeds {
		if f := &feeds[i]; f.assured < w.serial {
			return false, f.dueSince
		}
	}
	return true, 0
}

// CatchUp calls then once the owner has been told of all that has been saved in a slot by now, or that it has missed something.
func (w *Watch) CatchUp(slot int, then func()) {
	l := w.listener
	f := &l.feeds[l.nodes.Settings.PartitionOf(slot)]
	if f.assured == 0 {
		then()
		return
	}
	l.serial++
	f.behind = append(f.behind, catchUp{l.serial, then})
	l.expect(f)
}

// caughtUp ends the waits up to an ask.
func (f *feed) caughtUp(ask uint64) {
	for ; len(f.behind) > 0 && f.behind[0].serial <= ask; f.behind = f.behind[1:] {
		f.behind[0].then()
		f.behind[0].then = nil
	}
}

// expect has a watched feed ask its node to vouch for it.
func (l *listener) expect(f *feed) {
	if f.wanted, f.owed = l.serial, true; f.dueSince == 0 {
		f.dueSince = l.nodes.Now
	}
	l.task.Post()
}

// assure takes the answer to an ask. Its node had the topics of the earlier watches, and was still the active.
func (l *listener) assure(f *feed, ask uint64) {
	if ask == 0 || f.watches == 0 || l.nodes.Level < format.Level5 {
		return
	}
	before := f.assured
	if f.assured, f.dueSince = max(before, ask), 0; ask < f.wanted {
		f.dueSince = l.nodes.Now
	}
	f.caughtUp(ask)
	for ; len(f.unsure) > 0 && f.unsure[0].serial <= ask; f.unsure = f.unsure[1:] {
		f.unsure[0].owner.Assured()
	}
	for _, w := range l.wideWatches {
		if before < w.serial && w.serial <= ask {
			w.owner.Assured()
		}
	}
}

// mindWatches is run's part for a feed.
func (l *listener) mindWatches(f *feed, unused, refresh bool) {
	if f.watches == 0 {
		f.assurance = assurance{}
		return
	}
	if unused && f.byNode { // a promotion, restore or recovery has lost the database, and its keys with it
		f.byNode = false
		l.doubt(f)
	}
	if refresh {
		l.expect(f)
	}
	switch due := f.dueSince.Add(silentTime); {
	case f.dueSince == 0 || f.assured == 0:
	case l.nodes.Now < due:
		l.task.RunBy(due)
	default:
		l.doubt(f)
	}
}

// doubt leaves a feed covering nothing, until its node answers again.
func (l *listener) doubt(f *feed) {
	if f.assured != 0 {
		f.assured = 0
		l.expect(f)
		l.tellMissed(f, false)
		f.caughtUp(l.serial)
	}
}

func (l *listener) tellMissed(f *feed, flushed bool) {
	for _, w := range append(l.watchesOf(inOrder(f.topics)), l.wideWatches...) {
		w.owner.Missed(flushed)
	}
}

func (l *listener) watchesOf(topics []pubsub.Topic) (watches []*Watch) {
	for _, t := range topics {
		for _, m := range l.index.Find(t).Members {
			if m.Holder.watch != nil {
				watches = append(watches, m.Holder.watch)
			}
		}
	}
	return watches
}

// shedWatches frees up to so many bytes of some topics, and returns how many are still to be freed.
func (l *listener) shedWatches(topics []pubsub.Topic, bytes int) int {
	for _, w := range l.watchesOf(topics) {
		if bytes > 0 && w.owner.Crowded() && len(w.member.Members) == 0 {
			var q pubsub.Quota
			q.Charge(w.member.Topic, 1)
			bytes -= q.Bytes()
		}
	}
	return bytes
}
