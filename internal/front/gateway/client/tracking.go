package client

import (
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/gateway/tracking"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// A connection's part in client-side caching. Package tracking has the rules.
//
// What a client tracks does not go with it to another gateway. So its keys are invalidated before a handover. After a
// crash it gets a null, behind any replies that it is given again.

const (
	// A command or transaction with more than maxUses keys is followed by a null instead.
	maxUses = 4096
	// keptUses is for how many a connection keeps room.
	keptUses = 32
	// resumePoll is how often a client that has moved looks whether its tracking can go on.
	resumePoll = 5 * time.Millisecond

	errPrefixQuota = "ERR the prefixes cannot be tracked: the nodes do not let the user read, it has over 4,096 prefixes and patterns on this worker, or the gateway has too many subscriptions"
)

// tracker is that of a client which may have cached something, or is the target of a REDIRECT. OPTIN alone makes none, so
// that the clients which always send it keep the short way.
type tracker struct {
	client  *client
	reader  *tracking.Reader // nil if it is only a target
	account *queue.Account   // in whose table that is
	target  *client          // of its REDIRECT, or nil
	parted  bool             // from that, since one of them has changed its user
	relayed *tracking.Reader // nil unless it is a target
	// uses are those of its open transaction or blocked command, which count only once that has its reply's place.
	uses     []use
	blocked  bool
	lookedTo int64 // the offset in its input up to which lookAhead has been

	// owesNull says that it may be given replies which nothing tracks, and lacksPrefixes that it waits for a map.
	owesNull, lacksPrefixes bool
}

// use is what a command does with a key, which is nil for all keys.
type use struct {
	key           []byte
	reads, writes bool
	// unheard says that the reply can change with no event.
	unheard bool
}

func (w *Worker) tableOf(a *queue.Account) *tracking.Table {
	if w.tables[a] == nil {
		if w.tables == nil {
			w.tables = map[*queue.Account]*tracking.Table{}
		}
		w.tables[a] = tracking.NewTable(&a.Nodes, w.Hall.tracked)
	}
	return w.tables[a]
}

func (c *client) needTracker() *tracker {
	if c.tracker == nil {
		c.leaveShortWay()
		c.tracker = &tracker{client: c}
	}
	return c.tracker
}

// bytes is its part in the client's memory. It accepts nil.
func (t *tracker) bytes() int {
	if t == nil {
		return 0
	}
	return t.reader.Bytes() + t.relayed.Bytes()
}

// tracks reports whether the client may have cached something.
func (c *client) tracks() bool { return c.tracker != nil && c.tracker.reader != nil }

// CanTrack implements command.Tracker.
func (c *client) CanTrack() bool {
	return c.account.Queues == nil || c.account.Nodes.Level >= format.Level5
}

// Track implements command.Tracker.
func (c *client) Track(mode *command.Tracking) (errText string) {
	target, found := c.findTarget(mode.Redirect)
	switch {
	case !mode.On:
		c.stopTracking()
		return ""
	case !found && !mode.Asked:
		return command.ErrTextNoTarget
	case mode.Broadcast && c.state.Rights&auth.Read == 0:
		return "NOPERM User " + c.state.Labels().User + " has no permissions to track keys"
	case mode.OptIn && !mode.Asked && target == nil && !c.tracks():
		return ""
	}
	t := c.startTracking(mode)
	if t.lacksPrefixes = mode.Broadcast && c.account.Queues == nil; !t.lacksPrefixes && !t.reader.AddPrefixes(mode.Prefixes) {
		if !c.state.Tracking.On {
			c.stopTracking()
		}
		return errPrefixQuota
	}
	if !mode.Asked {
		t.redirect(target)
	}
	return ""
}

func (c *client) startTracking(mode *command.Tracking) *tracker {
	t := c.needTracker()
	if t.reader == nil {
		t.reader, t.account = tracking.NewReader(t, c.worker.tableOf(c.account)), c.account
	}
	t.reader.SetMode(mode.Broadcast, mode.NoLoop)
	return t
}

// stopTracking drops the invalidations that are waiting too.
func (c *client) stopTracking() {
	t := c.tracker
	if !c.tracks() {
		return
	}
	t.reader.End()
	if *t = (tracker{client: c, relayed: t.relayed}); t.relayed == nil {
		c.tracker = nil
	}
}

// movedTracking returns nil if it is off. A trail keeps it for long, so an exception that spares a read is left out.
func (c *client) movedTracking() *command.Tracking {
	mode := c.state.Tracking
	if mode.Asked = mode.Asked && mode.OptIn; !mode.On {
		return nil
	}
	return new(mode)
}

func (c *client) adoptTracking(m *moving.Moved) {
	if m.Tracking != nil {
		c.state.Tracking = *m.Tracking
	}
	switch {
	case !m.Tracks || c.account == nil:
	case m.CachesNothing:
		c.startTracking(m.Tracking)
	default:
		c.resumeTracking()
	}
}

// cachesNothing reports whether a client that is about to move has been told to forget every key.
func (c *client) cachesNothing() bool {
	return c.tracks() && !c.state.Tracking.Broadcast && !c.tracker.owesNull && c.tracker.reader.Idle()
}

// emptiesCache sees to that, and reports whether the move must wait for it.
func (c *client) emptiesCache() bool {
	if !c.tracks() || c.state.Tracking.Broadcast || c.tracker.reader.Idle() {
		return false
	}
	c.tracker.reader.CancelAll()
	return true
}

// resumeTracking is for a client that has come from another gateway or account.
func (c *client) resumeTracking() {
	mode := &c.state.Tracking
	t := c.startTracking(mode)
	t.owesNull, t.lacksPrefixes = true, mode.Broadcast
	t.reader.Flush() // also ahead of its next replies
}

// trackAsUser follows a login or a RESET.
func (c *client) trackAsUser() {
	switch t := c.tracker; {
	case !c.state.Tracking.On || c.account == nil:
		c.stopTracking()
	case t.reader != nil && t.account != c.account:
		target := t.target
		c.stopTracking()
		c.resumeTracking()
		c.tracker.target = target
	}
}

// windDownTracking is for a connection that starts no more commands. It may take long to close, so its keys are invalidated now.
func (c *client) windDownTracking() {
	if c.tracks() && !c.tracker.reader.Idle() {
		c.tracker.reader.CancelAll()
		c.tracker.reader.End()
	}
}

// closeTracking is for one that is closed.
func (c *client) closeTracking() {
	if t := c.tracker; c.tracks() && t.target != nil && !t.reader.Idle() {
		t.relay(nil)
	}
	c.stopTracking()
}

// awaitsPrefixes is mustWait for a local command. After the OK to BCAST, every change of its prefixes is told of.
func (c *client) awaitsPrefixes(st *step) bool {
	if st.spec.Name != "client|tracking" || c.state.Rights&auth.Read == 0 {
		return false
	}
	mode, why := c.state.NextTracking(st.args)
	if why != "" || !mode.On || mode.OptIn {
		return false
	}
	if c.account.Queues == nil {
		c.task.RunBy(c.worker.Now.Add(time.Millisecond))
		return c.waitsForWatches(host.Never)
	}
	var until host.Instant
	for _, prefix := range mode.Prefixes {
		until = max(until, c.worker.tableOf(c.account).PreparePrefix(prefix))
	}
	return c.waitsForWatches(until)
}

// awaitsWatches reports whether a command is to wait until its reply could be cached.
func (c *client) awaitsWatches(st *step) bool {
	t, mode := c.tracker, &c.state.Tracking
	if t.reader == nil || c.account.Queues == nil || c.repeats() {
		return false
	}
	var until host.Instant
	switch {
	case st.spec.Name == "exec":
		for _, u := range t.uses {
			if u.reads {
				until = max(until, t.reader.Prepare(c.state.Database(), u.key))
			}
		}
	case mode.TracksNext() && !c.multi.Open():
		until = c.prepare(st.spec, st.args)
	}
	waits := c.waitsForWatches(until)
	if waits && !mode.Broadcast {
		c.lookAhead(len(st.text))
	}
	return waits
}

func (c *client) waitsForWatches(until host.Instant) bool {
	began := c.worker.Now
	if c.held.ended == host.Never {
		began = c.held.began
	}
	if until = min(until, began.Add(tracking.WaitTime)); until <= c.worker.Now {
		return false
	}
	c.worker.tableOf(c.account).Await(c.task)
	c.task.RunBy(until)
	return true
}

// reads reports whether a command's keys are tracked. Which of them a script reads is not known here.
func reads(spec *command.Spec) bool {
	return spec.Scope == command.Script || spec.Scope == command.Keyed && !spec.Write
}

func hasTooManyKeys(spec *command.Spec, args [][]byte) bool {
	count := 0
	for range spec.Keys(args) {
		if count++; count > maxUses {
			return true
		}
	}
	return false
}

// prepare has the keys that a command reads watched, and returns until when that is worth waiting for.
func (c *client) prepare(spec *command.Spec, args [][]byte) (until host.Instant) {
	if !reads(spec) || hasTooManyKeys(spec, args) || c.state.Readmit(spec, args) != "" {
		return 0
	}
	for key := range spec.Keys(args) {
		until = max(until, c.tracker.reader.Prepare(c.state.Database(), key))
	}
	return until
}

// lookAhead prepares the commands behind one that waits, so that a pipeline of new keys waits only once.
func (c *client) lookAhead(skip int) {
	t, input, mode := c.tracker, c.Socket.Input(), c.state.Tracking
	if c.Socket.Offset() < t.lookedTo {
		return
	}
	var parser resp.Parser
	at, inMulti := skip, false
	for mode.Asked = false; at < min(len(input), skip+readAheadBytes); {
		args, size, _ := parser.Parse(input[at:])
		if size == 0 || len(args) == 0 {
			break
		}
		spec, _ := c.state.Lookup(args)
		if spec == nil || spec.NoAuth || spec.Name == "select" {
			break
		}
		if at += size; mode.TracksNext() {
			c.prepare(spec, args)
		}
		inMulti = spec.Name == "multi" || inMulti && spec.Name != "exec" && spec.Name != "discard"
		mode.Asked = spec.Name == "client|caching" || mode.Asked && inMulti
	}
	t.lookedTo = c.Socket.Offset() + int64(at)
}

// track follows each command, once its reply has its place.
func (c *client) track(st *step, admitted bool) {
	t, mode, spec := c.tracker, &c.state.Tracking, st.spec
	if t.reader == nil {
		return
	}
	switch t.resumePrefixes(); {
	case t.blocked:
		t.applyUses()
	case !c.multi.Open() && (!admitted || spec.Name == "discard"):
		t.uses = nil
	}
	if admitted {
		t.addUses(spec, st.args)
	}
	if c.multi.Open() {
		return
	}
	if t.blocked = c.pop != nil; !t.blocked {
		t.applyUses()
	}
	mode.Asked = mode.Asked && admitted && (spec.Name == "asking" || strings.HasPrefix(spec.Name, "client|"))
}

func (t *tracker) addUses(spec *command.Spec, args [][]byte) {
	c := t.client
	// No event tells of a group's pending entries. And a blocked command has no place yet that one could stand behind.
	unheard := spec.Name == "xpending" || strings.HasPrefix(spec.Name, "xinfo") || c.pop != nil
	u := use{reads: reads(spec) && c.state.Tracking.TracksNext(), writes: spec.Write && !spec.Publishes(), unheard: unheard}
	switch {
	case !u.reads && !u.writes || len(t.uses) > maxUses:
	case spec.Name == "flushall" || spec.Name == "flushdb" || hasTooManyKeys(spec, args):
		t.uses = append(t.uses, use{})
	default:
		for key := range spec.Keys(args) {
			u.key = append([]byte{}, key...)
			t.uses = append(t.uses, u)
		}
	}
}

func (t *tracker) applyUses() {
	r, database := t.reader, t.client.state.Database()
	if len(t.uses) > maxUses {
		t.uses = []use{{}}
	}
	for _, u := range t.uses {
		if u.writes {
			r.Write(database, u.key)
		}
		switch {
		case u.key == nil:
			r.Flush()
		case u.reads && u.unheard:
			r.Cancel(u.key)
		case u.reads:
			r.Read(database, u.key)
		}
	}
	if t.uses, t.blocked = slices.Delete(t.uses, 0, len(t.uses)), false; cap(t.uses) > keptUses {
		t.uses = nil
	}
}

// noteOwnWrite is given a request that a node has just answered.
func (t *tracker) noteOwnWrite(r *queue.Request) {
	if q := r.LastQueue(); t.reader != nil && r.Writes() {
		t.reader.NoteAnswer(q.Partition, pubsub.Writer{ID: q.ID, Number: r.Number})
	}
}

// Mark implements tracking.Conn.
func (t *tracker) Mark() any {
	c := t.client
	if c.Touch(); c.tail == nil {
		return nil
	}
	c.tail.Marked = true
	return c.tail
}

// Now implements tracking.Conn.
func (t *tracker) Now() host.Instant { return t.client.worker.Now }

// RunBy implements tracking.Conn.
func (t *tracker) RunBy(at host.Instant) { t.client.task.RunBy(at) }

// MayBeWriting implements tracking.Conn.
func (t *tracker) MayBeWriting() bool { return t.client.pending > t.client.reads }

// MayHear implements tracking.Conn.
func (t *tracker) MayHear(m *record.Message) bool {
	return command.AllowsMessage(t.client.state.Limits, m)
}

// passMark is given a marked request whose reply has just been added to the output.
func (c *client) passMark(r *queue.Request) {
	if t := c.tracker; t != nil {
		t.reader.Pass(r)
		t.relayed.Pass(r)
		t.give()
	}
}

func (t *tracker) resumePrefixes() {
	if c := t.client; t.lacksPrefixes && c.account.Queues != nil && !c.Closing() {
		t.lacksPrefixes, t.owesNull = false, true
		if !t.reader.AddPrefixes(c.state.Tracking.Prefixes) {
			c.expel()
		}
	}
}

// finish comes before a round's output is written.
func (t *tracker) finish() {
	c := t.client
	if t.blocked && c.pop == nil {
		t.applyUses()
	}
	if t.resumePrefixes(); t.owesNull && !c.repeats() {
		t.owesNull = false
		t.reader.Flush()
	}
	if t.owesNull || t.lacksPrefixes {
		c.task.RunBy(c.worker.Now.Add(resumePoll))
	}
	if b := &c.worker.Hall.budget; t.bytes() >= smallBytes && b.used() > b.limit/2 { // well before anyone is closed for them
		t.reader.Forget()
		t.relayed.Forget()
	}
	if t.target != nil || c.out.Unsent() < smallBytes || !c.Socket.Full() { // or they wait where their number is bounded
		t.give()
	}
}

// give writes the invalidations whose turn has come.
func (t *tracker) give() {
	c := t.client
	if c.out.MidReply || c.repeats() { // a predecessor's output is counted off, and had no such pushes
		return
	}
	start := len(c.out.Buf)
	if keys, due := t.reader.Take(c.answeredAt); due && t.target != nil {
		t.relay(keys)
	} else if due && c.out.Resp3() {
		keys.Push(&c.out.Writer)
	}
	if keys, due := t.relayed.Take(c.answeredAt); due && (c.out.Resp3() || c.state.Subscribed) {
		keys.Push(&c.out.Writer)
	}
	if pushes := c.out.Buf[start:]; len(pushes) > 0 {
		if c.batchEnded = true; c.trailing.trail.Whole() {
			c.trailing.trail.Pushed(start-c.out.Sent, pushes)
			c.breakFullTrail() // they cannot wait for room as messages do, since the cache would be stale meanwhile
		}
	}
}
