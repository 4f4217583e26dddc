package session

import (
	"maps"
	"slices"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A link is a connection that carries tagged requests, such as a gateway's. They come from many callers, so one
// partition's wait must not hold up the others. Each partition therefore gets a track: an executor of its own, with its
// own parked operation and queue of replies. The session hands each tagged request to its track and reads on, and a
// track hands each answer back as soon as its gate opens. docs/once.md has the protocol.

const (
	// A link is not read while its tracks hold this much.
	maxLinkRequests, maxLinkBytes = 1 << 16, 64 << 20
	errMalformed                  = "ERR the tagged request is malformed, or names no partition of this cluster"
)

// link is the part of a session that serves tagged requests. Its methods accept nil.
type link struct {
	tracks map[uint32]*track
	// client is a copy of the session's, which may be in use on another thread. inDatabase has one for each
	// database that requests have named.
	client     *command.Client
	inDatabase [partmap.Databases]*command.Client
	user       string
	// touched lists the tracks that have run requests since the session last answered,
	// and stalled those that wait for the socket to take earlier answers.
	touched, stalled []*track

	requests, bytes         int // that the tracks hold
	watchedKeys, watchBytes int
}

// verbOf returns the verb of a tagged request.
func verbOf(spec *command.Spec) (v once.Verb, tagged bool) {
	switch spec.Name {
	case "once.write":
		return once.Write, true
	case "once.read":
		return once.Read, true
	case "once.peek":
		return once.Peek, true
	case "once.post":
		return once.Post, true
	case "once.open":
		return once.Open, true
	case "once.watch":
		return once.Watch, true
	case "once.unwatch":
		return once.Unwatch, true
	case "once.wait":
		return once.Wait, true
	}
	return 0, false
}

// tagged takes a tagged request. It never has to wait.
func (s *session) tagged(verb once.Verb, args [][]byte) {
	h := once.Header{Verb: verb}
	args, ok := h.Cut(args)
	k := s.Keeper()
	if !ok || !wellFormed(verb, args) || k != nil && h.Partition >= k.Copies.Partitions() {
		s.out.Error(errMalformed)
		return
	}
	if k == nil {
		s.refuseTagged(h.Tag, errNoMap)
		return
	}
	if s.link == nil {
		s.link = &link{tracks: map[uint32]*track{}}
	}
	ln, p := s.link, record.PartitionID(h.Partition)
	if !s.client.Matches(ln.client) {
		ln.client, ln.user = s.client.Fork(), s.client.Labels().User
		clear(ln.inDatabase[:])
	}
	tr := ln.tracks[uint32(p)]
	if tr == nil {
		slot, _ := k.Env.Settings.SlotsOf(p)
		c, v := s.locate(k, p)
		if c == nil { // so stray requests make no tracks
			s.refuseTagged(h.Tag, s.refusalFor(v).wording(slot))
			return
		}
		tr = newTrack(s, c, slot)
		ln.tracks[uint32(p)] = tr
	}
	if tr.submit(&h, args); !tr.touched {
		tr.touched, ln.touched = true, append(ln.touched, tr)
	}
}

// clientIn returns the client as which requests run in a database.
func (ln *link) clientIn(database int) *command.Client {
	if ln.inDatabase[database] == nil {
		ln.inDatabase[database] = ln.client.Fork()
		ln.inDatabase[database].SetDatabase(database)
	}
	return ln.inDatabase[database]
}

func wellFormed(verb once.Verb, args [][]byte) (ok bool) {
	switch verb {
	case once.Open:
		return len(args) == 0
	case once.Watch:
		return len(args) > 0
	case once.Wait:
		return len(args) > 1 && awaitedType(args[0]) != record.None
	case once.Unwatch:
		return !slices.ContainsFunc(args, func(name []byte) bool { _, ok := once.Number(name); return !ok })
	}
	ok = len(args) > 0 || verb == once.Write
	for ok && len(args) > 0 {
		_, args, ok = once.CutCommand(args)
	}
	return ok
}

func (s *session) refuseTagged(tag uint64, why string) {
	s.worker.refusals.Add(1)
	s.give(once.Answer{Tag: tag, Status: once.Retry, Bytes: []byte(why)})
}

// give queues an answer for the socket.
func (s *session) give(a once.Answer) { s.unasked = a.Append(s.unasked) }

// takesAnswers reports whether more requests may run, as far as the socket goes.
func (s *session) takesAnswers() bool {
	unsent := s.unsent() + len(s.unasked)
	return unsent < smallBytes/2 || s.client.Rights != 0 && unsent < maxUnsentBytes && s.allowance.Plenty(allowance.Replies)
}

func (ln *link) hasRoom() bool {
	return ln == nil || ln.requests < maxLinkRequests && ln.bytes < maxLinkBytes
}

func (ln *link) idle() bool { return ln == nil || ln.requests == 0 }

func (ln *link) heldBytes() int {
	if ln == nil {
		return 0
	}
	return ln.bytes
}

// release gives the answers that have come of the requests just read. Pass a time read after they ran.
func (ln *link) release(now host.Instant) {
	if ln == nil {
		return
	}
	for _, tr := range ln.touched {
		tr.touched = false
		tr.answer(now, false)
	}
	ln.touched = ln.touched[:0]
}

// unstall lets the tracks go on that waited for the socket.
func (ln *link) unstall() {
	for _, tr := range ln.stalled {
		tr.stalled = false
		tr.task.Post()
	}
	ln.stalled = ln.stalled[:0]
}

// close drops the requests that have not begun.
func (ln *link) close() {
	if ln == nil {
		return
	}
	for _, p := range slices.Sorted(maps.Keys(ln.tracks)) {
		tr := ln.tracks[p]
		tr.task.StopTimer()
		tr.queue, tr.closed = nil, true
		tr.dropWork()
		for _, name := range tr.watchNames() {
			tr.unwatch(name)
		}
	}
}

// namedWatch is one ONCE.WATCH, or one ONCE.WAIT, whose name is its tag.
type namedWatch struct {
	keys               []partition.Watch
	waiter             *linkWaiter
	slot, count, bytes int
}

// admitWatch frees a name, and checks that the link may watch some keys under it. If not, it writes an error.
func (tr *track) admitWatch(name uint64, keys [][]byte) (w namedWatch, ok bool) {
	ln := tr.session.link
	tr.unwatch(name)
	w, args := namedWatch{count: len(keys), bytes: argBytes(keys)}, append([][]byte{[]byte("watch")}, keys...)
	spec, _ := command.Lookup(args)
	why := tr.admit(spec, args)
	if why == "" {
		w.slot, why = tr.slotOf(spec, args, -1)
	}
	if why == "" && (ln.watchedKeys+len(keys) > once.MaxWatches || ln.watchBytes+w.bytes > record.MaxBytes) {
		why = "ERR a link watches at most 131,072 keys and 32 MiB"
	}
	if why == "" && !tr.session.mayKeep(w.bytes+watchedKeyBytes*w.count) {
		why = errNoStandingRoom
	}
	if why != "" {
		tr.out.Error(why)
	}
	return w, why == ""
}

func (tr *track) watch(keys [][]byte) (done bool) {
	w, ok := tr.admitWatch(tr.header.Name, keys)
	if !ok {
		return true
	}
	var v partition.Verdict
	if w.keys, v = tr.watchKeys(tr.copy, w.slot, keys); v.Outcome != partition.Go {
		return tr.turnAway(v)
	}
	tr.keepWatch(tr.header.Name, w)
	return true
}

func (tr *track) keepWatch(name uint64, w namedWatch) {
	ln := tr.session.link
	if tr.watches == nil {
		tr.watches = map[uint64]namedWatch{}
	}
	tr.watches[name], ln.watchedKeys, ln.watchBytes = w, ln.watchedKeys+w.count, ln.watchBytes+w.bytes
}

func (tr *track) unwatch(name uint64) {
	ln, w := tr.session.link, tr.watches[name]
	for _, key := range w.keys {
		key.Close()
	}
	w.waiter.end()
	ln.watchedKeys, ln.watchBytes = ln.watchedKeys-w.count, ln.watchBytes-w.bytes
	delete(tr.watches, name)
}
