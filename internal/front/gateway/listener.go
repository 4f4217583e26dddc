package gateway

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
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
	account *account
	name    string // by which a node tells that a link replaces another
	task    *loop.Task
	index   pubsub.Index[subscription]
	quota   pubsub.Quota
	feeds   []feed // by partition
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
	backlog
	moves
}

// feed is a listener's reading of one partition.
type feed struct {
	topics map[pubsub.Topic]bool // whose only source it is
	keys   int                   // of them, those of key events

	told []*link // whose nodes know them
	link *link   // that it is read over, or nil
	tag  uint64  // of its LISTEN.FROM there, or 0
	open bool    // the node has answered under that tag

	grant *auth.Grant // of the last node that it was read from

	standbys []*link // to the nodes that have a copy of its partition (standby.go)
	vouched  []*link // those that its link's node has heard to know its topics

	branch uint64
	place  pubsub.Place // zero until it is first answered
	pass   pubsub.Pass  // from no later than the place. Without one, only a user who may follow changes can go on at another node.
	rewinding

	owed    bool // an ask has yet to be sent
	waiting []*change
	pause   time.Duration
	retryAt host.Instant
}

func (a *account) listening() *listener {
	if a.listener == nil {
		a.listener = &listener{account: a, wide: map[pubsub.Topic]bool{}, feeds: make([]feed, len(a.queues))}
		a.listener.untold = map[pubsub.Topic]bool{}
		a.listener.name = strconv.FormatUint(a.host.Random(), 16)
		a.listener.task, a.listener.matcher = a.NewTask(a.listener.run), a.NewTask(a.listener.catchUp)
	}
	return a.listener
}

// review is called when the map or a link has changed. It accepts nil.
func (l *listener) review() {
	if l != nil {
		for p := range l.feeds {
			l.feeds[p].retryAt = 0
		}
		l.task.Post()
	}
}

// wake accepts nil.
func (l *listener) wake() {
	if l != nil {
		l.task.Post()
	}
}

// lostLink accepts nil.
func (l *listener) lostLink(lost *link) {
	lost.toldName, lost.toldWide = false, false
	if l == nil {
		return
	}
	for p := range l.feeds {
		f := &l.feeds[p]
		f.told = slices.DeleteFunc(f.told, func(to *link) bool { return to == lost })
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
		return l.feeds[l.account.settings.PartitionOf(slot):][:1]
	case keys:
		return l.feeds
	}
	return l.feeds[:l.account.settings.Partitions]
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
	for _, to := range l.account.links {
		if to.toldWide {
			l.tell(to, t, l.index.Find(t), moves...)
		}
	}
}

// tell gives a node a topic's count, which is 0 for a nil entry.
func (l *listener) tell(to *link, t pubsub.Topic, e *pubsub.Entry[subscription], moves ...subscriberMove) {
	count := 0
	if e != nil {
		count = e.Subscribers
	}
	words := []string{"LISTEN.TO", pubsub.Kinds[t.Kind], t.Name, strconv.Itoa(count)}
	if e != nil && count == 0 && l.account.level >= format.Level5 {
		words = append(words, "KEEP")
	}
	if to.identified && to.knowsMoves {
		words = l.withLimits(to.withMoves(words, moves), e)
	}
	to.command(words...)
}

func inOrder[T any](topics map[pubsub.Topic]T) []pubsub.Topic {
	return slices.SortedFunc(maps.Keys(topics), pubsub.Topic.Compare)
}

// run brings every feed in line with the topics and the map.
func (l *listener) run() {
	a := l.account
	l.removeDropped()
	l.mindDepartures()
	l.forgetArrivals()
	l.changes, l.renewals = l.endOverdue(l.changes), l.endOverdue(l.renewals)
	for _, t := range inOrder(l.untold) {
		l.tellAll(t)
	}
	clear(l.untold)
	refresh := l.refreshAt <= a.now
	if refresh {
		l.refreshAt = a.now.Add(refreshTime)
	}
	for p := range l.feeds {
		f, q := &l.feeds[p], &a.queues[p]
		if len(f.topics) == 0 && l.wideKeys == 0 && (len(l.wide) == 0 || p >= a.settings.Partitions) {
			if f.link != nil || f.place.Record != 0 || f.waiting != nil || f.standbys != nil {
				f.setStandbys(nil)
				l.leave(p)
				*f = feed{}
			}
			continue
		}
		if f.owed = f.owed || refresh; f.link != q.link {
			l.leave(p)
		}
		l.mindGrant(f, q.link.grant)
		l.briefStandbys(f)
		switch l.task.RunBy(l.refreshAt); {
		case q.unused() && a.followsMap() && a.level >= format.Level5 && f.pass.Signature == 0:
			l.askForPass(p)
		case q.unused() && a.followsMap(): // whatever it comes to hold is new, unless the map is old
			f.place.Record = max(f.place.Record, 1)
			f.answer(l.serial)
		case !q.link.up:
			q.link.noteDemand()
		case a.now < f.retryAt:
			l.task.RunBy(f.retryAt)
		case f.tag == 0 || f.owed:
			l.ask(p, q.link)
		}
		l.vouch(p)
	}
}

// leave takes a feed off its link, if it has one.
func (l *listener) leave(p int) {
	f := &l.feeds[p]
	if f.link != nil {
		f.link.command("LISTEN.OFF", strconv.Itoa(p))
		f.link, f.tag, f.open, f.retryAt, f.vouched = nil, 0, false, 0, nil
	}
	l.retract(f)
}

// ask sends a feed's LISTEN.FROM, after the topics that the node has not been told.
func (l *listener) ask(p int, to *link) {
	f := &l.feeds[p]
	l.brief(to, f)
	if l.serial++; f.tag == 0 {
		f.tag = l.serial
	}
	f.link, f.owed = to, false
	words, ask := []string{"LISTEN.FROM"}, l.serial
	if len(f.waiting) == 0 {
		ask = 0 // which spares an idle node the renewal of its leases
	}
	for _, n := range [...]uint64{uint64(p), f.tag, ask, uint64(f.keys + l.wideKeys), f.branch, uint64(f.place.Record), f.place.Event} {
		words = append(words, strconv.FormatUint(n, 10))
	}
	words = append(words, "COPIES")
	if l.account.level >= format.Level5 {
		words = append(words, "PASS", strconv.FormatUint(uint64(f.pass.From), 10), strconv.FormatUint(f.pass.Signature, 10))
	}
	to.command(words...)
	if to.quietSince == 0 {
		to.quietSince = l.account.now
	}
}

// askForPass is for the feed of an unused database, which has no node of its own. It tries one node after another. None
// answers that has a later map, in which the database is used.
func (l *listener) askForPass(p int) {
	f, a := &l.feeds[p], l.account
	if a.now >= f.retryAt {
		up := slices.DeleteFunc(slices.Clone(a.links), func(to *link) bool { return !to.up })
		if len(up) > 0 {
			up[a.host.Random()%uint64(len(up))].command("LISTEN.UNUSED", strconv.Itoa(p))
		}
		f.retryAt = a.now.Add(longestPause)
	}
	l.task.RunBy(f.retryAt)
}

// take acts on a push, and reports whether it was a notice. It accepts nil.
func (l *listener) take(from *link, push []byte) bool {
	var n pubsub.Notice
	if l == nil || !n.Parse(push) {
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
func (l *listener) actOn(from *link, n *pubsub.Notice) (done bool) {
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
		f.pass = n.Pass()
		f.answer(n.Ask)
	default:
		if n.Word == pubsub.Lost {
			l.lose(f)
		}
		f.tag, f.open, f.retryAt, f.pause = 0, false, l.account.now.Add(f.pause), min(max(2*f.pause, firstPause), longestPause/4)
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
	for _, t := range append(inOrder(f.topics), inOrder(l.wide)...) {
		l.breakSubscribers(t)
	}
}

func (l *listener) breakSubscribers(t pubsub.Topic) {
	for _, m := range l.index.Find(t).Members {
		m.Holder.Mailbox.Break()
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
			case !member.Holder.stage.hears() || n.Before(s.nextPlace(f)) || !command.AllowsMessage(s.limits, m):
			case s.Mailbox.Full():
				s.Mailbox.Break()
			default:
				push := &pushes[s.proto-2]
				if *push == nil {
					*push = messagePush(e.Topic, m, s.proto)
				}
				s.parked = s.parked || member.Holder.stage == joining
				if s.parked {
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
