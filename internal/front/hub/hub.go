// Package hub reads messages and key events from a node's logs, and pushes them to the listeners that want them.
// docs/pubsub.md has the protocol.
package hub

import (
	"slices"
	"sync/atomic"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/replica/keeper"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Hub pushes messages and key events to the node's listeners, which are gateways and the couriers of nodes.
//
// It has one tap on each log that anybody listens to, so a record is read once however many do. Each listener has an
// ear at the tap, with its own place. One that comes back after a failover winds the tap back to its place, and the
// other ears pass over what they have had. A listener whose mailbox is full loses its ear, and comes back in the same way.
//
// The hub has a thread of its own, which starts with the first listener and may wait for the disk.
type Hub struct {
	host    host.Host
	keeper  func() *keeper.Keeper
	office  pubsub.Office
	stopped atomic.Bool
	// trustEnds is the host.Instant from which a place needs a pass (places.go).
	trustEnds atomic.Int64

	mu         rank.Mutex[rank.Leaf]
	index      pubsub.Index[*Listener]
	holders    []*Listener // those that have topics, and have not been closed for that
	topicBytes int         // theirs
	relieving  bool        // a thread is asking them to drop some
	named      map[Name]*Listener
	accounts   map[string]*account
	passages   passages
	errands    []func()
	signal     host.Signal // nil until the thread has started

	// The rest is the thread's.
	ready    *partition.Ready[*partition.Stream]
	taps     map[record.PartitionID]*tap
	due      []*tap
	events   pubsub.Events
	entries  []*pubsub.Entry[*Listener]
	hearers  []*Listener
	notified []*Listener // in this turn
}

// New returns a hub with no listeners. keeper returns nil until the node serves.
func New(h host.Host, keeper func() *keeper.Keeper) *Hub {
	return &Hub{host: h, keeper: keeper, named: map[Name]*Listener{}, accounts: map[string]*account{}}
}

// Listener is a connection that has sent LISTEN commands.
type Listener struct {
	Mailbox *pubsub.Mailbox
	account *account
	// departures counts the times that one of its topics has lost subscribers.
	departures atomic.Uint64
	// The hub's lock guards these,
	topics   map[pubsub.Topic]*pubsub.Member[*Listener]
	within   map[*pubsub.Member[*Listener]][]Share // see Interest
	scope    *auth.Limits                          // what limits is, or is about to be
	quota    pubsub.Quota
	name     Name
	evicted  bool                                   // it is being closed, and gets no more topics
	replaced bool                                   // that is for another of its name
	warnings int                                    // since it last dropped a topic
	sources  map[int]int                            // how many of its topics come from each slot
	told     map[record.PartitionID]map[string]bool // for each address in its last "copies", whether that node knows them
	// awaitedSince is when a copy began to wait for it to say more, or host.Never.
	awaitedSince host.Instant
	// and these belong to its thread.
	ears    map[record.PartitionID]*ear
	limits  *auth.Limits
	notices []byte // see notify
}

// tap is a stream of one partition, and those who listen to it.
type tap struct {
	*partition.Stream
	hub      *Hub
	copy     *partition.Copy
	database int
	next     record.Index
	ears     []*ear
	asking   []*ear // those that are owed an answer
	keyEars  int
	due      bool
	untold   int // the bytes read since tellPlaces last told the ears
	toldAt   int // the copy's LoggedBytes then
}

// ear is one LISTEN.FROM.
type ear struct {
	listener *Listener
	tap      *tap
	tag      uint64
	branch   record.BranchID
	// place is that of its next event, unless the tap is further on.
	place pubsub.Place
	keys  bool
	// tracks says that its listener keeps clients' caches right, and so must hear of flushes and of who has written.
	tracks bool
	// notary, if its listener takes passes, signs the places that it is told.
	notary *Notary
	// owed says that it is to be told its place, once the tap is past the record until. If that answers an ask, the gate
	// must open first: a deposed active does not know of its successor's messages.
	owed  bool
	until record.Index
	ask   uint64
	gate  *partition.Gate
	// lost says that this log cannot go on from its place. It is told only that, and only once the gate has opened, since
	// the place may be in a successor's log.
	lost bool
	// departures is its listener's at the last ask.
	departures uint64
}

// Hearing is the arguments of LISTEN.FROM.
type Hearing struct {
	Partition   record.PartitionID
	Tag, Ask    uint64
	Keys        bool
	Tracks      bool
	Branch      record.BranchID
	Place       pubsub.Place // zero for the end of the log
	Rights      auth.Rights  // its user's
	Notary      *Notary      // its user's, or nil
	Pass        pubsub.Pass
	TakesPasses bool
}

// do runs an errand on the hub's thread.
func (h *Hub) do(errand func()) {
	h.mu.Lock()
	starts := h.signal == nil
	if h.errands = append(h.errands, errand); starts {
		h.signal = h.host.NewSignal()
	}
	h.mu.Unlock()
	if h.signal.Notify(); starts {
		h.host.Go(h.run)
	}
}

// Stop ends the hub's threads.
func (h *Hub) Stop() {
	h.stopped.Store(true)
	h.mu.Lock()
	signal := h.signal
	h.mu.Unlock()
	if signal != nil {
		signal.Notify()
	}
}

func (h *Hub) run() {
	h.ready, h.taps = partition.NewReady[*partition.Stream](loop.Signal{Signal: h.signal}), map[record.PartitionID]*tap{}
	var woken []*partition.Stream
	var turn []*tap
	for !h.stopped.Load() {
		h.mu.Lock()
		errands := h.errands
		h.errands = nil
		h.mu.Unlock()
		for _, errand := range errands {
			errand()
		}
		woken = h.ready.Take(woken[:0])
		for _, s := range woken {
			if t := h.taps[s.Partition()]; t != nil {
				h.visit(t)
			}
		}
		turn, h.due = h.due, turn[:0]
		for _, t := range turn {
			if t.due = false; len(t.ears) > 0 {
				h.read(t)
			}
		}
		for _, l := range h.notified {
			l.sendNotices()
		}
		if h.notified = nil; len(h.due) == 0 {
			h.signal.Wait(host.Forever)
		}
	}
}

func (h *Hub) visit(t *tap) {
	if !t.due {
		t.due, h.due = true, append(h.due, t)
	}
}

// tapOf returns a partition's tap, or nil if the node is not serving the partition.
func (h *Hub) tapOf(p record.PartitionID) *tap {
	if t := h.taps[p]; t != nil {
		return t
	}
	k := h.keeper()
	if k == nil || int(p) >= k.Copies.Partitions() {
		return nil
	}
	c, _ := k.Copies.Find(p)
	if c == nil {
		return nil
	}
	s, o, _, _ := c.OpenStream(&partition.StreamRequest{Origin: partition.FromNow}, h.ready, &partition.Request{Now: host.Never}) // which never parks
	if s == nil {
		return nil
	}
	h.taps[p] = &tap{Stream: s, hub: h, copy: c, database: k.Env.Settings.DatabaseOf(p), next: o.Next}
	return h.taps[p]
}

// hear takes a LISTEN.FROM. Under a tag that the listener has there already, it only asks again.
func (h *Hub) hear(l *Listener, q Hearing) {
	e := l.ears[q.Partition]
	if e != nil && e.tag != q.Tag {
		h.remove(e)
		e = nil
	}
	if e != nil && e.lost {
		return
	}
	t, begins := h.tapOf(q.Partition), e == nil
	if t == nil {
		h.notify(l, &pubsub.Notice{Word: pubsub.Retry, Partition: int(q.Partition), Tag: q.Tag})
		return
	}
	if begins {
		e = &ear{listener: l, tap: t, tag: q.Tag}
		l.ears[q.Partition], t.ears = e, append(t.ears, e)
	} else {
		q.Place = pubsub.Place{}
	}
	if q.TakesPasses {
		e.notary = q.Notary
	}
	o := t.Resume(q.Branch, q.Place.Record, !q.Keys)
	if o.Behind && o.Next <= o.Saved && q.Rights&auth.Streams == 0 {
		o = e.checkPlace(o, &q)
	}
	if o.Lost && o.Behind && !q.Keys && h.missedNothing(e, q.Place.Record) {
		o = partition.Outlook{Branch: o.Branch, Saved: o.Saved, Next: o.Saved + 1}
	}
	switch {
	case o.Lost:
		e.lost = true
	case o.Later:
		h.end(e, pubsub.Retry)
		return
	case begins:
		if e.branch, e.place = o.Branch, q.Place; q.Place.Record != o.Next {
			e.place = pubsub.Place{Record: o.Next}
		}
		e.notePlace()
		t.windBack(e)
		e.tell(pubsub.At, 0)
	}
	if !e.owed {
		e.owed, e.until, t.asking = true, o.Saved, append(t.asking, e)
	}
	if q.Ask != 0 || e.lost {
		// One that is leaving must first hear the messages that have counted it, which may not be saved yet.
		departures, earlier := l.departures.Load(), e.until
		e.until, e.gate = t.Latest(departures != e.departures)
		if e.gate == nil {
			h.end(e, pubsub.Retry)
			return
		}
		e.until, e.ask, e.departures = max(e.until, earlier), q.Ask, departures
		e.gate.Stamp(h.host.Now())
	}
	e.setKeys(q.Keys)
	e.tracks = q.Tracks
	h.visit(t)
}

func (e *ear) setKeys(keys bool) {
	if keys && !e.keys {
		e.tap.keyEars++
	} else if e.keys && !keys {
		e.tap.keyEars--
	}
	e.keys = keys
}

// windBack makes the tap go on from a new ear's place, if that is earlier.
func (t *tap) windBack(to *ear) {
	if to.place.Record >= t.next {
		return
	}
	for _, e := range t.ears {
		if e != to {
			e.catchUp()
		}
	}
	t.next = to.place.Record
}

func (e *ear) catchUp() {
	if e.place.Record < e.tap.next {
		e.place = pubsub.Place{Record: e.tap.next}
	}
}

func (e *ear) tell(word pubsub.Word, ask uint64) {
	n := pubsub.Notice{Word: word, Partition: int(e.tap.Partition()), Tag: e.tag, Ask: ask, Branch: uint64(e.branch), Place: e.place}
	if word == pubsub.At && e.notary != nil {
		n.Signature = e.notary.sign(e.tap.Partition(), e.place.Record)
	}
	e.tap.hub.notify(e.listener, &n)
}

func (h *Hub) end(e *ear, why pubsub.Word) {
	e.tell(why, 0)
	h.remove(e)
}

func (h *Hub) remove(e *ear) {
	t, same := e.tap, func(other *ear) bool { return other == e }
	e.setKeys(false)
	delete(e.listener.ears, t.Partition())
	if t.ears, t.asking = slices.DeleteFunc(t.ears, same), slices.DeleteFunc(t.asking, same); len(t.ears) == 0 {
		t.Close()
		delete(h.taps, t.Partition())
		return
	}
	first := slices.MinFunc(t.ears, func(a, b *ear) int { return int(a.place.Record) - int(b.place.Record) })
	t.next = max(t.next, first.place.Record) // it may have been wound back for this ear alone
}

// read takes a tap one step on.
func (h *Hub) read(t *tap) {
	const stepBytes = 256 << 10
	asleep := false
	if t.keyEars == 0 {
		t.next, asleep = t.SkipToMessage(t.next)
	}
	if !asleep {
		x, more, ended := t.Read(t.next, stepBytes)
		fromDisk := x.OnDisk()
		err := x.Load(h.host.Disk(), nil)
		if err != nil {
			t.copy.ReadFailed(&x, err)
		} else if fromDisk {
			ended = t.Check()
		}
		if ended != "" || err != nil {
			for len(t.ears) > 0 {
				h.end(t.ears[len(t.ears)-1], pubsub.Retry)
			}
			return
		}
		if h.spread(t, &x); more || !x.Empty() && t.keyEars == 0 {
			h.visit(t)
		}
		t.tellPlaces(len(x.Run))
	}
	h.answer(t)
}

// tellPlaces keeps the listeners' places up with a busy log. One that hears nothing asks for its place only now and then,
// and a new active may have trimmed that.
func (t *tap) tellPlaces(bytesRead int) {
	const untoldBytes = 256 << 10
	if bytesRead == 0 { // it may have skipped to a message that is not saved yet, and a place is of more use past that
		return
	}
	logged := t.copy.LoggedBytes()
	if t.untold += bytesRead; max(t.untold, logged-t.toldAt) < untoldBytes {
		return
	}
	t.untold, t.toldAt = 0, logged
	for _, e := range t.ears {
		if e.place.Record < t.next && !e.lost && !e.listener.Mailbox.Full() {
			e.catchUp()
			e.tell(pubsub.At, 0)
		}
	}
}

// answer tells their places to the ears that are owed one, and need wait no longer.
func (h *Hub) answer(t *tap) {
	var refused, lost []*ear
	t.asking = slices.DeleteFunc(t.asking, func(e *ear) bool {
		var v partition.Verdict
		if e.until >= t.next {
			return false
		} else if e.gate != nil {
			v = e.gate.Poll(t, h.host.Now()) // if no lease comes, the stream ends
		}
		switch {
		case v.Outcome == partition.Wait:
		case v.Outcome != partition.Go:
			refused = append(refused, e)
		case e.lost:
			lost = append(lost, e)
		default:
			e.catchUp()
			e.tell(pubsub.At, e.ask)
			e.owed, e.ask, e.gate = false, 0, nil
		}
		return !e.owed
	})
	for _, e := range refused {
		h.end(e, pubsub.Retry)
	}
	for _, e := range lost {
		h.end(e, pubsub.Lost)
	}
}

// Post has the hub look at the tap again.
func (t *tap) Post() { t.hub.do(func() { t.hub.visit(t) }) }

// spread pushes the events of some records to the ears that want them.
func (h *Hub) spread(t *tap, x *partition.Extent) {
	index := x.First
	var r record.Record
	hear := func(event uint64, m *record.Message) {
		if place := (pubsub.Place{Record: index, Event: event}); m == nil {
			h.pushFlush(t, place)
		} else {
			h.push(t, place, m, r)
		}
	}
	for r = range x.Run.All() {
		h.events.Each(r, t.database, t.keyEars > 0, hear)
		index++
	}
	t.next = max(t.next, index)
}

func (h *Hub) pushFlush(t *tap, place pubsub.Place) {
	for _, e := range slices.Clone(t.ears) {
		switch {
		case !e.tracks || e.lost || place.Before(e.place):
		case e.listener.Mailbox.Full():
			h.end(e, pubsub.Retry)
		default:
			e.place = place.After()
			e.tell(pubsub.Flushed, 0)
		}
	}
}

// heard encodes one of a record's events for an ear.
func (e *ear) heard(place pubsub.Place, m *record.Message, r record.Record) *pubsub.Push {
	n := pubsub.Notice{Word: pubsub.Heard, Partition: int(e.tap.Partition()), Place: place, Message: *m}
	if e.tracks && r.Kind() == record.KindChanges && r.HasOutcome() {
		o := r.Outcome()
		n.Writer = pubsub.Writer{ID: uint64(o.ID), Number: o.Number}
	}
	return n.Push()
}

func (h *Hub) push(t *tap, place pubsub.Place, m *record.Message, r record.Record) {
	if h.entries, h.hearers = h.candidates(m).Skim(h.entries[:0], m), h.hearers[:0]; len(h.entries) == 0 {
		return
	}
	h.mu.Lock()
	for _, entry := range h.entries {
		for _, member := range entry.Members {
			h.hearers = append(h.hearers, member.Holder)
		}
	}
	h.mu.Unlock()
	var plain, tracked *pubsub.Push
	for _, l := range h.hearers {
		switch e := l.ears[t.Partition()]; {
		case e == nil || e.lost || place.Before(e.place) || !command.AllowsMessage(l.limits, m):
		case l.Mailbox.Full():
			h.end(e, pubsub.Retry)
		default:
			push := &plain
			if e.tracks {
				push = &tracked
			}
			if *push == nil {
				*push = e.heard(place, m, r)
			}
			e.place = place.After()
			l.sendNotices()
			l.Mailbox.Put(*push)
		}
	}
}
