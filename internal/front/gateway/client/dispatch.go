package client

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
)

const (
	errTooLarge   = "ERR the request is too large: through a gateway it holds less than 32 MiB and 1,048,568 arguments, its scripts included"
	errNodesOnly  = "ERR a gateway does not serve this command: send it to a node"
	errStandalone = "ERR This instance has cluster support disabled"
)

// step is a command that has been looked up.
type step struct {
	spec *command.Spec
	args [][]byte
	text []byte // as it came
	// slot is that of its keys, or -1 if it has none, or badKeys says why they have no one slot.
	slot    int
	badKeys string
	// mayPublish is decided once, since other workers change what is known of scripts.
	mayPublish bool
	joins      bool // the client's open bundle, if it starts now
}

// handlers run the table's Session commands that a gateway serves. Each writes a reply or starts a request.
var handlers = map[string]func(*client, *step){
	"multi": (*client).startMulti, "exec": (*client).exec, "discard": (*client).discard,
	"watch": (*client).watch, "unwatch": (*client).unwatch, "quit": (*client).quit, "reset": (*client).reset,
	"wait": (*client).wait, "waitaof": (*client).wait,
	"changes.consume": (*client).consume,
	"cluster|follow":  func(c *client, _ *step) { command.Actives(&c.call) }, // the map that it shows never changes
}

// dispatch starts a command, or reports false if it has to wait. It is then parsed and offered again, so waiting keeps no state.
func (c *client) dispatch(args [][]byte, text []byte) (started bool) {
	if c.Cutoff.On() {
		c.skip(args)
		return true
	}
	spec, why := c.state.Lookup(args)
	if c.worker.Hall.successor.Load() != nil {
		if waits := c.awaitsMove(spec); waits {
			return false
		}
	}
	var st step
	st.spec, st.args, st.text, st.slot = spec, args, text, -1
	if spec != nil && (spec.Scope == command.Keyed || spec.Scope == command.Script || spec.Name == "watch") {
		st.slot, st.badKeys = spec.Slot(c.state.Database(), args)
		c.account.WarmForSlot(st.slot)
	}
	switch {
	case spec == nil:
	case c.inheritsReply():
		c.sendBundle()
		c.leaveLine()
	default:
		st.mayPublish = spec.MayPublish(args, c.worker.Hall.Scripts)
		if c.bundle != nil {
			c.offerBundle(&st)
		}
		if c.verdict = c.judge(&st); c.verdict == waits {
			c.hold()
			return false
		}
		c.leaveLine()
		if why = c.state.Admit(spec, args); why == "" {
			why = c.nodesRefusal(&st)
		}
	}
	if why != "" && c.awaitsElements() { // a rejection breaks the trail
		c.hold()
		return false
	}
	start := len(c.out.Buf)
	if why == "" {
		c.countCall(spec)
		c.performOnTrail(&st)
	} else {
		c.call.NoteRefusal(spec, args, why, command.ContextOf(c.multi.Open()))
		c.reject(args, why)
	}
	c.endWait()
	if c.compiled = false; len(c.out.Buf) > start {
		c.keepInOrder(start)
	}
	if c.tracker != nil {
		c.track(&st, why == "")
	}
	return true
}

// endWait follows each command that has started.
func (c *client) endWait() {
	c.held.ended, c.verdict, c.behind = min(c.held.ended, c.worker.Now), starts, behind{}
}

func (c *client) judge(st *step) verdict {
	switch {
	case c.account == nil || c.gone:
		return starts
	case c.mustWait(st):
		c.leaveLine()
		if refused := c.refusesBehindRead(st); refused {
			return overloads
		}
		return waits
	case c.tracker != nil && c.worker.Now < c.due() && c.awaitsWatches(st):
		c.leaveLine()
		return waits
	case c.worker.Config.Keeper != nil:
		if v := c.awaitTrail(st); v != starts {
			c.leaveLine()
			return v
		}
	}
	if v := c.orderAroundCrossings(st); v != starts {
		c.leaveLine()
		return v
	}
	return c.admit(st)
}

// mustWait reports whether a command cannot start yet, and if so arranges for it to be offered again.
func (c *client) mustWait(st *step) bool {
	spec := st.spec
	switch {
	case c.guess.open && !c.passesGuess(st) && c.awaitsGuess():
		return true
	case c.watching > 0 && spec.Name != "watch": // a read of another partition could pass it, and miss a change that the watch misses too
		return c.WaitFor(c.firstWatch())
	case c.awaitsGrants(st) && c.waitsInTime(), spec.Scope != command.Keyed && c.compiles(st):
		return true
	case c.multi.Open() && spec.Scope != command.Session:
		return false
	case ofChannels(spec):
		return c.awaitsChannels(spec)
	case spec.Scope == command.Local && spec.Name != "time" || spec.Name == "reset":
		// These may change the account, whose queues keep the order.
		return spec.NoAuth && c.WaitFor(c.unanswered()) || c.awaitsPrefixes(st)
	case c.account.Queues == nil:
		return spec.Name != "quit" && !spec.Blocks() && c.waitsInTime()
	case !spec.Blocks() && c.worker.lacksRoomFor(spec) && c.waitsInTime():
		return true
	case spec.Name == "exec":
		return c.multi.Open() && c.multi.request.Verb == once.Write && c.awaitsTurn(c.multi.Slot(), c.multi.request.MayPublish)
	case !spec.Write && spec.Scope == command.Keyed:
		return c.awaitsSubscriptions(st)
	case !spec.Write:
		return spec.Scope == command.Session && spec.Waits() && c.WaitFor(c.unanswered())
	case c.isBareCrossing(st):
		return false
	case st.badKeys != "" || spec.Scope == command.Sweep:
		return c.holdFor(c.lastRead(nil))
	}
	return c.awaitsTurn(st.slot, st.mayPublish)
}

// awaitsTurn is mustWait for a write to one slot.
func (c *client) awaitsTurn(slot int, mayPublish bool) bool {
	q := c.account.QueueFor(c.anySlot(slot))
	return c.awaitsReads(q) || mayPublish && c.awaitsOtherWays(q)
}

// waitsInTime looks again soon, unless the client has waited long enough.
func (c *client) waitsInTime() bool {
	due := c.due()
	if c.worker.Now >= due || c.account.Nodes.ShutOut() {
		return false
	}
	c.task.RunBy(min(c.nextLook(c.worker.Now.Sub(c.backlogSince)), due))
	return true
}

// nextLook is when to look again at something that has taken so long.
func (c *client) nextLook(waited time.Duration) host.Instant {
	return c.worker.Now.Add(time.Millisecond + min(waited, c.worker.Config.Timeout)/8)
}

// anySlot gives the commands that have no keys a slot, so that different clients' go to different nodes.
func (c *client) anySlot(slot int) int {
	if slot < 0 {
		const oddStride = 6151
		return partmap.FirstSlot(c.state.Database()) + int(c.state.ID*oddStride%partmap.Slots)
	}
	return slot
}

// perform is given a command that the client may run.
func (c *client) perform(st *step) {
	start := len(c.out.Buf)
	if c.route(st); c.head == nil && c.isLoneOutage(st.spec, c.out.Buf[start:], len(st.text)) {
		c.out.Buf = slices.Insert(c.out.Buf, start+1, []byte(command.LoneOutage)...)
	}
}

func (c *client) route(st *step) {
	spec := st.spec
	switch c.call.Args = st.args; {
	case c.multi.Queues(spec):
		c.enqueue(st)
	case spec.Blocks() && st.badKeys == "":
		c.block(st)
	case c.verdict == overloads && admit.LeavesNothingToNote(spec):
		c.refuse(errtext.Overloaded)
	case st.joins:
		c.join(st)
	case spec.Scope == command.Keyed && st.badKeys == "":
		c.forward(st)
	case ofChannels(spec):
		c.performOnChannels(st)
	case c.desk.topology.Standalone && spec.Group() == "cluster":
		c.out.Error(errStandalone)
	case c.compiled && c.compileErr != nil:
		c.out.Error("ERR " + c.compileErr.Error())
	case spec.Scope == command.Local && spec.Name != "time": // which is the cluster's, so that all clients share a clock
		c.call.NoteStart(spec, st.args)
		if spec.Run(&c.call); spec.NoAuth {
			c.noteLogin()
		}
	case spec.Scope == command.Sweep:
		c.call.NoteStart(spec, st.args)
		c.sweep(st)
	case spec.Scope == command.Session && handlers[spec.Name] != nil:
		handlers[spec.Name](c, new(*st)) // a copy, or every command's step would be on the heap
	case spec.Scope == command.Session:
		c.out.Error(errNodesOnly)
	case c.crosses(st):
		c.forwardAcross(st)
	case st.spreads():
		c.spread(st)
	case st.badKeys != "":
		c.out.Error(st.badKeys)
	default:
		c.forward(st)
	}
}

// forward sends one command to its partition.
func (c *client) forward(st *step) {
	if r := c.requestFor(st); r != nil {
		c.start(r, st.slot)
	}
}

// requestFor returns nil if it has written an error instead.
func (c *client) requestFor(st *step) *queue.Request {
	r := c.worker.pool.NewRequest(queue.VerbOf(st.spec.Write))
	if st.spec.Scope == command.Script && !c.noteScript(r, st) {
		c.worker.pool.Recycle(r)
		c.out.Error(command.ErrTextNoScript)
		return nil
	}
	st.addTo(r)
	r.OneValue = st.spec.GivesOneValue()
	return r
}

// start queues a request, or else drops it and writes an error.
func (c *client) start(r *queue.Request, slot int) {
	why := c.unreachable()
	if why == "" {
		q := c.account.QueueFor(c.anySlot(slot))
		switch {
		case r.Args > once.MaxArgs || len(r.Buf)+r.SourceBytes() > once.MaxBytes:
			why = errTooLarge
		case c.waitedOutAnOutage(q), r.Crossing != nil && c.account.AnyStaysOut(&r.Crossing.Span):
			why = errtext.Unavailable
		case c.worker.lacksRoomFor(c.starting):
			why = errUndelivered
		case r.MayPublish && c.inDoubt.Bar(q.Way()):
			why = pubsub.ErrTextBehindDoubt
		default:
			if r.MayPublish {
				c.lastMailer = r
			}
			if r.Crossing != nil {
				c.startCrossing(r, slot)
				return
			}
			r.Kind = admit.KindOf(c.anySlot(slot), r.Writes())
			c.send(r, q)
			return
		}
	}
	r.SettleWatches()
	c.worker.pool.Recycle(r)
	c.refuse(why)
}

// send queues a request that has passed every check.
func (c *client) send(r *queue.Request, q *queue.Queue) {
	q.Load(r, c.worker.turns.Weigh(r.Kind, len(r.Buf)))
	c.mindHotSpot(r, q)
	last := c.tail
	if r.Plain {
		c.expect(r)
	} else {
		c.Await(r)
	}
	if q.WantsTwin(r) {
		q.AddRead(r, last)
	} else {
		q.Add(r)
	}
}

// unreachable returns the error for a command that needs the cluster, if none can start.
func (c *client) unreachable() string {
	switch a := c.account; {
	case c.gone, c.trailing.ends:
		return errtext.Gone
	case c.verdict == overloads:
		return errtext.Overloaded
	case c.verdict == expires:
		return errtext.Unavailable
	case a.Queues != nil:
		return ""
	case a.Nodes.Trouble != nil:
		return "UNAVAILABLE The gateway has no map of the cluster: " + strings.TrimPrefix(a.Nodes.Trouble.Error(), "CLUSTERDOWN ")
	}
	return "UNAVAILABLE The gateway has no map of the cluster: no node has answered"
}

func (c *client) refuse(text string) {
	c.countFailure()
	c.count(text)
	c.out.Error(text)
}

// wait answers WAIT and WAITAOF. The writes before it have been answered, so they are on as many copies as any node will say.
func (c *client) wait(st *step) {
	if c.waited = true; c.doubts {
		command.AnswerWait(&c.call, 0)
	} else {
		c.forward(st)
	}
}

func (c *client) quit(*step) {
	c.out.OK()
	c.stopReading()
}

func (c *client) reset(*step) {
	c.endSubscriptions()
	c.multi.reset(c.worker)
	c.state.Reset()
	c.noteLogin()
	c.out.Proto = 2
	c.out.Simple("RESET")
}

// addTo adds the command to a request, in one copy if the client wrote the arguments as a link does.
func (st *step) addTo(r *queue.Request) {
	r.MayPublish, r.MayPop = r.MayPublish || st.mayPublish, r.MayPop || st.spec.MayTakeOut()
	if st.text[0] != '*' {
		r.AddCommand(st.args)
		return
	}
	r.Args += 1 + len(st.args)
	if len(st.args) < 10 { // the client's own digit then serves as the count
		r.Buf = host.AppendLong(append(r.Buf, "$1\r\n"...), st.text[1:])
		return
	}
	bulks := st.text[bytes.IndexByte(st.text, '\n')+1:]
	r.Buf = host.AppendLong(once.AppendNumber(r.Buf, uint64(len(st.args))), bulks)
}
