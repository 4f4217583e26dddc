// Package topics hears the messages and key events of a gateway's subscribers. It uses links, and no queue.
package topics

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// refreshTime is how often a listener asks each feed for its place. That bounds what a new active has to read
// again, and shows when a link has died.
const refreshTime = 2 * time.Second

// listener hears the topics of one account's subscribers.
//
// It has a feed for each partition that any of them may have messages in. A feed tells the partition's active its topics,
// and keeps its place in the log. When the partition moves or the link breaks, it asks again from that place. Only saved
// records are pushed, and every later active has those, so nothing is missed or heard twice.
type listener struct {
	nodes *link.Nodes
	name  string // by which a node tells that a link replaces another
	task  *loop.Task
	index pubsub.Index[subscription]
	quota pubsub.Quota
	feeds []feed // by partition
	// wide has the topics that may have messages in any partition, and wideKeys counts those of key events.
	wide     map[pubsub.Topic]bool
	wideKeys int
	// untold has those whose counts the nodes get in its next turn. Each may name every user's limits, so a crowd's go as one.
	untold map[pubsub.Topic]bool

	serial    uint64 // the last tag or ask
	refreshAt host.Instant
	shedAt    host.Instant
	changes   []*change // in the order of their deadlines
	renewals  []*change // likewise, those that wait less
	dropped   []*member // that are still in the index
	// wideWatches are the watches of wide topics (watch.go).
	wideWatches []*Watch
	again       []repeats // during run
	backlog
	moves
}

// feed is a listener's reading of one partition.
type feed struct {
	topics map[pubsub.Topic]bool // whose only source it is
	peak   int                   // of their number
	keys   int                   // of them, those of key events

	told  []*link.Link // whose nodes know them
	link  *link.Link   // that it is read over, or nil
	tag   uint64       // of its LISTEN.FROM there, or 0
	open  bool         // the node has answered under that tag
	terms terms        // of that LISTEN.FROM

	grant *auth.Grant // of the last node that it was read from

	standbys []*link.Link // to the nodes that have a copy of its partition (standby.go)
	vouched  []*link.Link // those that its link's node has heard to know its topics

	branch uint64
	place  pubsub.Place // zero until it is first answered
	pass   pubsub.Pass  // from no later than the place. Without one, only a user who may follow changes can go on at another node.
	rewinding
	assurance

	owed    bool // an ask has yet to be sent
	waiting []*change
	pause   time.Duration
	retryAt host.Instant
}

// terms are what a feed asks to hear, besides messages.
type terms struct{ keys, tracks bool }

// listening returns an account's listener, which it makes for the first subscriber.
func listening(a *link.Nodes) *listener {
	l, made := a.Listener.(*listener)
	if !made {
		l = &listener{nodes: a, wide: map[pubsub.Topic]bool{}, untold: map[pubsub.Topic]bool{}, feeds: make([]feed, len(a.Actives))}
		l.name, l.quota.Shared = strconv.FormatUint(a.Host.Random(), 16), &a.Topics
		l.task, l.matcher = a.NewTask(l.run), a.NewTask(l.catchUp)
		a.Listener = l
	}
	return l
}

func (l *listener) Review() {
	for p := range l.feeds {
		l.feeds[p].retryAt = 0
	}
	l.task.Post()
}

func (l *listener) Wake() { l.task.Post() }

func (l *listener) LostLink(lost *link.Link) {
	for p := range l.feeds {
		f := &l.feeds[p]
		f.told = slices.DeleteFunc(f.told, func(to *link.Link) bool { return to == lost })
		if f.link == lost {
			f.link, f.tag, f.open = nil, 0, false
			f.vouched = nil
		}
	}
}

// sources returns the feeds that a topic's messages come from.
func (l *listener) sources(t pubsub.Topic) []feed {
	switch slot, keys := t.Source(); {
	case slot != pubsub.Everywhere:
		return l.feeds[l.nodes.Settings.PartitionOf(slot):][:1]
	case keys:
		return l.feeds
	}
	return l.feeds[:l.nodes.Settings.Partitions]
}

// list keeps a topic among those of its sources for as long as it is in the index.
func (l *listener) list(t pubsub.Topic) {
	slot, keys := t.Source()
	topics, keyTopics := l.wide, &l.wideKeys
	if slot != pubsub.Everywhere {
		f := &l.sources(t)[0]
		if f.topics == nil {
			f.topics = map[pubsub.Topic]bool{}
		}
		f.topics = pubsub.Shrunk(f.topics, &f.peak)
		topics, keyTopics = f.topics, &f.keys
	}
	before := len(topics)
	topics[t] = true
	if l.index.Find(t) == nil {
		delete(topics, t)
	}
	if keys {
		*keyTopics += len(topics) - before
	}
	l.task.Post()
}

// recount tells the nodes how many subscribers a topic has now, and of the move that has changed that, if any.
func (l *listener) recount(t pubsub.Topic, moves ...subscriberMove) {
	switch slot, _ := t.Source(); {
	case slot == pubsub.Everywhere && l.namesLimits: // only a courier does, and its subscribers never move
		l.untold[t] = true
	case slot == pubsub.Everywhere:
		l.tellAll(t, moves...)
	default:
		for _, to := range l.sources(t)[0].told {
			l.tell(to, t, l.index.Find(t), moves...)
		}
	}
	l.task.Post()
}

func (l *listener) tellAll(t pubsub.Topic, moves ...subscriberMove) {
	for _, to := range l.nodes.Links {
		if to.ToldWide {
			l.tell(to, t, l.index.Find(t), moves...)
		}
	}
}

// tell gives a node a topic's count, which is 0 for a nil entry.
func (l *listener) tell(to *link.Link, t pubsub.Topic, e *pubsub.Entry[subscription], moves ...subscriberMove) {
	count := 0
	if e != nil {
		count = e.Subscribers
	}
	words := []string{"LISTEN.TO", pubsub.Kinds[t.Kind], t.Name, strconv.Itoa(count)}
	if e != nil && count == 0 && l.nodes.Level >= format.Level5 {
		words = append(words, "KEEP")
	}
	if to.Identified && to.KnowsMoves {
		words = l.withLimits(withMoves(to, words, moves), e)
	}
	to.Command(words...)
}

func inOrder[T any](topics map[pubsub.Topic]T) []pubsub.Topic {
	return slices.SortedFunc(maps.Keys(topics), pubsub.Topic.Compare)
}

// run brings every feed in line with the topics and the map.
func (l *listener) run() {
	a := l.nodes
	l.removeDropped()
	l.mindDepartures()
	l.forgetArrivals()
	l.changes, l.renewals = l.endOverdue(l.changes), l.endOverdue(l.renewals)
	for _, t := range inOrder(l.untold) {
		l.tellAll(t)
	}
	clear(l.untold)
	refresh := l.refreshAt <= a.Now
	if refresh {
		l.refreshAt = a.Now.Add(refreshTime)
	}
	for p := range l.feeds {
		f, active := &l.feeds[p], a.Actives[p]
		if len(f.topics) == 0 && l.wideKeys == 0 && (len(l.wide) == 0 || p >= a.Settings.Partitions) {
			if f.link != nil || f.place.Record != 0 || f.waiting != nil || f.standbys != nil {
				f.setStandbys(nil)
				l.leave(p)
				*f = feed{}
			}
			continue
		}
		if f.owed = f.owed || refresh; f.link != active {
			l.leave(p)
		}
		f.rewind(refresh)
		l.mindGrant(f, active.Grant)
		l.briefStandbys(f)
		l.mindWatches(f, active.Nowhere(), refresh)
		switch l.task.RunBy(l.refreshAt); {
		case active.Nowhere() && a.FollowsMap() && a.Level >= format.Level5 && f.pass.Signature == 0:
			l.askForPass(p)
		case active.Nowhere() && a.FollowsMap(): // whatever it comes to hold is new, unless the map is old
			f.place.Record = max(f.place.Record, 1)
			f.answer(l.serial)
			l.assure(f, l.serial)
		case !active.Up:
			active.NoteDemand()
		case a.Now < f.retryAt:
			l.task.RunBy(f.retryAt)
		case f.arrived != nil: // see rewinding
		case f.owed && !refresh && l.mayRepeat(f):
			l.repeat(p)
		case f.tag == 0 || f.owed:
			l.ask(p, active)
		}
		l.vouch(p)
	}
	l.sendRepeats()
}

// leave takes a feed off its link, if it has one.
func (l *listener) leave(p int) {
	f := &l.feeds[p]
	if f.link != nil {
		f.link.Command("LISTEN.OFF", strconv.Itoa(p))
		f.link, f.tag, f.open, f.retryAt, f.vouched = nil, 0, false, 0, nil
	}
	l.retract(f)
}

// ask sends a feed's LISTEN.FROM, after the topics that the node has not been told.
func (l *listener) ask(p int, to *link.Link) {
	f := &l.feeds[p]
	l.brief(to, f)
	if l.serial++; f.tag == 0 {
		f.tag, f.unanswered = l.serial, 0
	}
	f.link, f.owed, f.terms = to, false, l.termsOf(f)
	words, ask := []string{"LISTEN.FROM"}, l.serial
	if len(f.waiting) == 0 && f.watches == 0 && !f.rewound {
		ask = 0 // which spares an idle node the renewal of its leases
	}
	f.unanswered, f.rewound = max(f.unanswered, ask), false
	for _, n := range [...]uint64{uint64(p), f.tag, ask, uint64(f.keys + l.wideKeys), f.branch, uint64(f.place.Record), f.place.Event} {
		words = append(words, strconv.FormatUint(n, 10))
	}
	words = append(words, "COPIES")
	if l.nodes.Level >= format.Level5 {
		words = append(words, "PASS", strconv.FormatUint(uint64(f.pass.From), 10), strconv.FormatUint(f.pass.Signature, 10))
		if f.watches > 0 {
			words = append(words, "TRACKS")
		}
	}
	to.Command(words...)
	if to.QuietSince == 0 {
		to.QuietSince = l.nodes.Now
	}
}

// askForPass is for the feed of an unused database, which has no node of its own. It tries one node after another. None
// answers that has a later map, in which the database is used.
func (l *listener) askForPass(p int) {
	f, a := &l.feeds[p], l.nodes
	if a.Now >= f.retryAt {
		up := slices.DeleteFunc(slices.Clone(a.Links), func(to *link.Link) bool { return !to.Up })
		if len(up) > 0 {
			up[a.Host.Random()%uint64(len(up))].Command("LISTEN.UNUSED", strconv.Itoa(p))
		}
		f.retryAt = a.Now.Add(base.LongestPause)
	}
	l.task.RunBy(f.retryAt)
}

// Take acts on a push, and reports whether it was a notice.
func (l *listener) Take(from *link.Link, push []byte) bool {
	var n pubsub.Notice
	if !n.Parse(push) {
		return false
	}
	if n.Word == pubsub.Crowded {
		l.shed(from, int(n.Tag))
		return true
	}
	done := len(l.postponed) == 0 && l.actOn(from, &n)
	if !done {
		l.postpone(from, push)
	}
	return true
}

// actOn reports false if the turn has no time left for a notice, which must then be the next that it is given.
func (l *listener) actOn(from *link.Link, n *pubsub.Notice) (done bool) {
	if n.Word == pubsub.Unused && n.Partition < len(l.feeds) && l.feeds[n.Partition].pass.Signature == 0 {
		l.feeds[n.Partition].pass = n.Pass()
		l.task.Post()
	}
	if n.Word == pubsub.Unused || n.Partition >= len(l.feeds) || l.feeds[n.Partition].link != from {
		return true
	}
	switch f := &l.feeds[n.Partition]; {
	case n.Word == pubsub.Copies:
		l.learnCopies(f, n.Nodes)
	case n.Word == pubsub.Heard && (!f.open || n.Before(f.place)):
	case n.Word == pubsub.Heard:
		matched := l.match(&n.Message)
		if matched {
			f.place = n.After()
			l.deliver(f, n)
		}
		return matched
	case n.Tag != f.tag:
	case n.Word == pubsub.At:
		if f.open, f.branch, f.pause = true, n.Branch, 0; f.place.Before(n.Place) {
			f.place = n.Place
		}
		if n.Signature != 0 {
			f.pass = n.Pass()
		}
		if f.byNode = true; n.Ask >= f.unanswered {
			if f.unanswered = 0; f.arrived != nil {
				l.task.Post()
			}
		}
		f.answer(n.Ask)
		l.assure(f, n.Ask)
	case n.Word == pubsub.Flushed:
		f.place = later(f.place, n.Place)
		l.tellMissed(f, true)
	default:
		if n.Word == pubsub.Lost {
			l.lose(f)
		}
		f.tag, f.open, f.retryAt, f.pause = 0, false, l.nodes.Now.Add(f.pause), min(max(2*f.pause, base.FirstPause), base.LongestPause/4)
		l.task.Post()
	}
	return true
}

// answer counts the feed as up to date for the changes that began before an ask.
func (f *feed) answer(ask uint64) {
	for len(f.waiting) > 0 && (f.waiting[0].serial <= ask || f.waiting[0].ended) {
		c := f.waiting[0]
		f.waiting[0], f.waiting = nil, f.waiting[1:]
		if c.left--; c.left == 0 {
			c.proceed()
		}
	}
}

// lose disconnects the subscribers that may have missed a message of a feed, since Redis's protocol has no other way to say so.
func (l *listener) lose(f *feed) {
	f.branch, f.place, f.pass, f.rewinding = 0, pubsub.Place{}, pubsub.Pass{}, rewinding{}
	l.doubt(f)
	for _, t := range append(inOrder(f.topics), inOrder(l.wide)...) {
		l.breakSubscribers(t)
	}
}

func (l *listener) breakSubscribers(t pubsub.Topic) {
	for _, m := range l.index.Find(t).Members {
		if m.Holder.watch == nil {
			m.Holder.Mailbox.Break()
		}
	}
}

// deliver gives a message that has been matched to its subscribers.
func (l *listener) deliver(f *feed, n *pubsub.Notice) {
	m := &n.Message
	var placed []*Subscriber
	for _, e := range l.entries {
		var pushes [2]*pubsub.Push // in each protocol
		for _, member := range e.Members {
			switch s := member.Holder.Subscriber; {
			case s == nil:
				member.Holder.watch.owner.Heard(n)
			case !member.Holder.stage.hears() || !s.wants(f, n.Place) || !command.AllowsMessage(s.Limits, m):
			case s.Mailbox.Full():
				s.Mailbox.Break()
			default:
				push := &pushes[s.Proto-2]
				if *push == nil {
					*push = messagePush(e.Topic, m, s.Proto)
				}
				if member.Holder.stage == joining {
					s.early = append(s.early, *push)
				}
				if len(s.early) > 0 {
					s.Mailbox.Park(*push)
				} else {
					s.Mailbox.Put(*push)
				}
				if _, own := f.newcomers[s]; own {
					placed = append(placed, s)
				}
			}
		}
	}
	for _, s := range placed { // only now, since one may hear the message under several topics
		f.newcomers[s] = f.place
	}
}
