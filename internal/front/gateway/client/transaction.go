package client

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/gateway/span"
	"example.com/baton/internal/front/multi"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/script"
)

// A transaction is kept here until its EXEC, and then sent as one request. So no link is ever
// in a MULTI that another client's command could enter.

const errNoMulti = "NOMULTI Command not allowed inside a transaction"

// transaction is a client's MULTI and WATCH state.
type transaction struct {
	multi.Builder[*queue.Watch]
	request *queue.Request // MULTI and the commands so far
	span    span.Span      // empty unless it is a crossing
	pops    bool           // one of its commands does, and the gateway has a keeper
	flushed bool           // a predecessor has queued a script that is gone

	// scripts are the different ones that its request keeps, perhaps after the cache has dropped them.
	scripts     map[*script.Script]bool
	sourceBytes int // theirs
}

func (t *transaction) bytes() int {
	if t.request == nil {
		return 0
	}
	return cap(t.request.Buf) + t.sourceBytes
}

// countScript follows noteScript.
func (t *transaction) countScript() {
	all := t.request.Scripts
	if len(all) == 0 || t.scripts[all[len(all)-1]] {
		return
	}
	if t.scripts == nil {
		t.scripts = map[*script.Script]bool{}
	}
	s := all[len(all)-1]
	t.scripts[s], t.sourceBytes = true, t.sourceBytes+len(s.Source)
}

// dropCommands is for one that will not run.
func (t *transaction) dropCommands() {
	t.request.Buf, t.request.Scripts, t.scripts, t.sourceBytes = nil, nil, nil, 0
}

func (t *transaction) reset(w *Worker) {
	t.Reset()
	t.span, t.pops, t.flushed = span.Span{}, false, false
	t.scripts, t.sourceBytes = nil, 0
	if t.request != nil {
		w.pool.Recycle(t.request)
		t.request = nil
	}
}

// reject answers a command that can neither run nor be queued.
func (c *client) reject(args [][]byte, why string) {
	c.leaveTrail()
	c.spoil(args, why)
}

// spoil is reject for a command that a trail can tell of.
func (c *client) spoil(args [][]byte, why string) {
	why, ends := c.multi.Refuse(c.state, args, why, new(queue.Watch))
	if ends {
		c.multi.reset(c.worker)
		c.failed = true
	}
	c.out.Error(why)
}

var multiCommand = [][]byte{[]byte("MULTI")}

func (c *client) startMulti(*step) {
	t := &c.multi
	t.Multi()
	c.failed, t.request = false, c.worker.pool.NewRequest(queue.VerbOf(t.Watching()))
	t.request.AddCommand(multiCommand)
	c.out.OK()
}

// enqueue adds a command to the transaction. Whatever EXEC would refuse is refused here, with a code other than ERR:
// after ERR, phpredis goes on to send EXEC, and then waits a minute for replies that do not come.
func (c *client) enqueue(st *step) {
	t, r, spec := &c.multi, c.multi.request, st.spec
	runsOnNode := spec.Scope == command.Keyed || spec.Scope == command.Script || spec.Name == "unwatch" ||
		spec.Scope == command.Local && !spec.NoScript
	why, crosses := t.Check(spec), c.crosses(st)
	if why == "" && crosses {
		t.span, why = c.spanOf(st)
	}
	switch {
	case why != "":
	case c.state.Leaves(st.args):
		why = "NOMULTI " + command.ErrTextOtherDatabase
	case !runsOnNode:
		why = errNoMulti
	case !crosses && (st.badKeys == command.ErrTextCrossSlot || !t.Fits(st.slot)):
		why = command.ErrTextCrossSlot
	case t.Spoiled():
	default:
		known := spec.Scope != command.Script || c.noteScript(r, st)
		if !known && !c.wasPassed() {
			why = t.MissScript()
			break
		}
		t.flushed = t.flushed || !known
		t.countScript()
		r.Publications.Note(t.Commands(), spec, st.args)
		if st.addTo(r); spec.Write {
			r.Verb = once.Write
		}
		if len(r.Buf) > once.MaxBytes || r.Args > once.MaxArgs {
			why = errTooLarge
			t.dropCommands()
		}
	}
	if why != "" && !c.wasPassed() {
		c.spoil(st.args, why)
		return
	}
	if why != "" { // a predecessor has queued it, so only EXEC can fail
		t.Spoil()
	}
	t.Add(st.slot)
	c.out.Simple("QUEUED")
}

func (c *client) exec(st *step) {
	t := &c.multi
	if t.Open() && (t.flushed || c.lacksScripts(t.request)) {
		t.MissScript()
	}
	switch why := t.Exec(c.state.Database()); {
	case !t.Open():
		c.out.Error(multi.ErrNoMulti)
		return
	case c.crosses(st):
		c.execAcross(st)
	case why != "":
		c.out.Error(why)
		c.failed = true
	default:
		r, watches := t.request, t.TakeWatches()
		w := resp.Writer{Buf: once.AppendNumber(r.Buf, uint64(1+len(watches)))}
		w.BulkString("EXEC")
		for _, watch := range watches {
			w.Buf = once.AppendNumber(w.Buf, watch.Name)
		}
		r.Buf, r.Args, r.Watches = w.Buf, r.Args+2+len(watches), watches
		t.request = nil
		c.start(r, t.Slot())
	}
	t.reset(c.worker)
}

func (c *client) discard(*step) {
	switch why := c.multi.Discard(c.failed); {
	case why != "":
		c.out.Error(why)
	case c.multi.Open():
		c.unwatch(nil)
	default:
		c.out.OK()
	}
	c.failed = false
}

func (c *client) unwatch(*step) {
	c.multi.reset(c.worker)
	c.out.OK()
}
