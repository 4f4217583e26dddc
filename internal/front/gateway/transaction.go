package gateway

import (
	"slices"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

// A transaction is kept here until its EXEC, and then sent as one request. So no link is ever
// in a MULTI that another client's command could enter.

const (
	errNoMulti        = "NOMULTI Command not allowed inside a transaction"
	maxQueuedCommands = 100_000
	// One client's watches take only a small part of the room that a link has.
	maxWatchedKeys, maxWatchBytes = 1024, 256 << 10
)

// transaction is a client's MULTI and WATCH state.
type transaction struct {
	open, spoiled bool
	request       *request // MULTI and the commands so far
	commands      int
	slots         []int // the first two that it names: one is right, and two an error

	watches                 []*watch
	watchedKeys, watchBytes int
}

func (t *transaction) begun() bool { return t.open || t.watches != nil }
func (t *transaction) spoil()      { t.spoiled = t.open }

func (t *transaction) bytes() int {
	if t.request == nil {
		return 0
	}
	return cap(t.request.buf)
}

func (t *transaction) slot() int {
	if len(t.slots) == 0 {
		return -1
	}
	return t.slots[0]
}

func (t *transaction) touch(slot int) {
	if slot >= 0 && len(t.slots) < 2 && (len(t.slots) == 0 || !partmap.Together(t.slots[0], slot)) {
		t.slots = append(t.slots, slot)
	}
}

// breakWatches makes EXEC find that a watched key has changed.
func (t *transaction) breakWatches() {
	for _, w := range t.watches {
		w.end()
	}
}

func (t *transaction) addWatch(w *watch) {
	t.watches, t.watchedKeys, t.watchBytes = append(t.watches, w), t.watchedKeys+w.keys, t.watchBytes+w.bytes
	t.touch(w.slot)
}

// forgetFailedWatches is called when the client has been given every reply, and has sent nothing more. So what it sends
// next was sent knowing which WATCH failed. A transaction that was sent before that still counts on the watch, and gets null.
func (t *transaction) forgetFailedWatches() {
	if t.open || !slices.ContainsFunc(t.watches, (*watch).forgettable) {
		return
	}
	watches := t.watches
	*t = transaction{}
	for _, w := range watches {
		if !w.forgettable() {
			t.addWatch(w)
		}
	}
}

// noteRead is called for each read that is answered with a value.
func (t *transaction) noteRead() {
	for _, w := range t.watches {
		w.relied = w.relied || w.ended
	}
}

func (t *transaction) reset(w *worker) {
	if t.breakWatches(); t.request != nil {
		w.recycle(t.request)
	}
	*t = transaction{slots: t.slots[:0]}
}

func endsTransaction(spec *command.Spec) bool {
	return spec.Scope == command.Session && slices.Contains([]string{"exec", "discard", "multi", "watch", "quit", "reset"}, spec.Name)
}

var multiCommand = [][]byte{[]byte("MULTI")}

func (c *client) startMulti(*step) {
	t := &c.multi
	if t.open {
		c.out.Error("ERR MULTI calls can not be nested")
		return
	}
	c.failed = false
	t.open, t.request = true, c.worker.newRequest(verbOf(t.watches != nil))
	t.request.addCommand(multiCommand)
	c.out.OK()
}

// enqueue adds a command to the transaction. Whatever EXEC would refuse is refused here, with a code other than ERR:
// after ERR, phpredis goes on to send EXEC, and then waits a minute for replies that do not come.
func (c *client) enqueue(st *step) {
	t, r, spec := &c.multi, c.multi.request, st.spec
	runsOnNode := spec.Scope == command.Keyed || spec.Scope == command.Script || spec.Name == "unwatch" ||
		spec.Scope == command.Local && !spec.NoScript
	why := ""
	switch t.touch(st.slot); {
	case c.state.Leaves(st.args):
		why = "NOMULTI " + command.ErrTextOtherDatabase
	case !runsOnNode:
		why = errNoMulti
	case st.badKeys == command.ErrTextCrossSlot || len(t.slots) > 1:
		why = command.ErrTextCrossSlot
	case t.spoiled:
	case t.commands == maxQueuedCommands:
		why = "ERR a transaction holds at most 100,000 commands"
	case spec.Scope == command.Script && !c.noteScript(r, st):
		r.addUnknownScript(t.commands)
	default:
		if r.addStep(st); spec.Write {
			r.verb = once.Write
		}
		if len(r.buf) > once.MaxBytes || r.args > once.MaxArgs {
			why, r.buf = errTooLarge, nil
		}
	}
	if t.commands++; why == "" {
		c.out.Simple("QUEUED")
		return
	}
	t.spoil()
	c.state.Refused(st.args)
	c.out.Error(why)
}

func (c *client) exec(*step) {
	t := &c.multi
	switch {
	case !t.open:
		c.out.Error("ERR EXEC without MULTI")
		return
	case t.spoiled:
		c.out.Error(command.ErrTextExecAbort)
		c.failed = true
	case len(t.slots) > 1, // it has no commands, and watches in two slots
		t.slot() >= 0 && partmap.DatabaseOfSlot(t.slot()) != c.state.Database(): // it would run in the watch's database
		c.out.Error(command.ErrTextCrossSlot)
		c.failed = true
	default:
		r := t.request
		w := resp.Writer{Buf: once.AppendNumber(r.buf, uint64(1+len(t.watches)))}
		w.BulkString("EXEC")
		for _, watch := range t.watches {
			w.Buf = once.AppendNumber(w.Buf, watch.name)
		}
		r.buf, r.args, r.watches = w.Buf, r.args+2+len(t.watches), t.watches
		t.request, t.watches = nil, nil
		c.start(r, t.slot())
	}
	t.reset(c.worker)
}

// discard is also taken after an EXEC that has failed. phpredis's cluster client sends it then, and cannot read an error to it.
func (c *client) discard(*step) {
	switch {
	case c.multi.open:
		c.unwatch(nil)
	case c.failed:
		c.out.OK()
	default:
		c.out.Error("ERR DISCARD without MULTI")
	}
	c.failed = false
}

func (c *client) unwatch(*step) {
	c.multi.reset(c.worker)
	c.out.OK()
}

func (c *client) watch(st *step) {
	t, keys := &c.multi, st.args[1:]
	switch {
	case t.open:
		c.out.Error("ERR WATCH inside MULTI is not allowed")
		return
	case st.badKeys != "":
		c.refuseWatch(st.badKeys)
		return
	}
	r := c.worker.newRequest(once.Watch)
	w := resp.Writer{Buf: r.buf}
	for _, key := range keys {
		w.Bulk(key)
	}
	r.buf, r.args, r.watches = w.Buf, len(keys), []*watch{{slot: st.slot, keys: len(keys), bytes: len(w.Buf)}}
	if t.watchedKeys+r.args > maxWatchedKeys || t.watchBytes+len(r.buf) > maxWatchBytes {
		c.worker.recycle(r)
		c.refuseWatch("ERR through a gateway, a connection watches at most 1,024 keys and 256 KiB")
		return
	}
	t.addWatch(r.watches[0])
	c.start(r, st.slot)
}

// refuseWatch leaves a failed watch, since the client may have sent more on the strength of it. One will do for many.
func (c *client) refuseWatch(why string) {
	if t := &c.multi; !slices.ContainsFunc(t.watches, func(w *watch) bool { return w.keys == 0 }) {
		t.addWatch(&watch{slot: -1, ended: true})
	}
	c.out.Error(why)
}

// watch is one WATCH command, as a node keeps it on a link.
//
// Its name on the node is the tag of its last sending. If all sendings shared a name, an earlier one could reach the
// node late, after the keys had been read and changed, and make them look unchanged. EXEC waits for the WATCH's answer,
// as any write waits for reads, so it knows the final name.
type watch struct {
	slot, keys, bytes int

	link      *link
	partition int
	// name is 0, which no node knows, while there is no sending or if the watch has failed or ended.
	name             uint64
	confirmed, ended bool
	// relied says that a read has succeeded since it failed. A client that has missed the error may act on that value.
	relied bool
}

func (w *watch) forgettable() bool { return !w.confirmed && !w.relied }

func (w *watch) sent(q *queue, tag uint64) {
	w.release()
	w.link, w.partition, w.name = q.link, q.partition, tag
}

// confirm turns the node's answer into the client's reply.
func (w *watch) confirm(answer []byte) (reply []byte) {
	if w.confirmed = len(answer) == 0; w.confirmed {
		return []byte("+OK\r\n")
	}
	return answer
}

func (w *watch) end() {
	w.ended = true
	w.release()
}

func (w *watch) release() {
	if w.name != 0 {
		w.link.unwatch(w.partition, w.name)
		w.name = 0
	}
}

// settleWatches ends those that a finished request leaves no use for.
func (r *request) settleWatches() {
	for _, w := range r.watches {
		if r.verb != once.Watch || !w.confirmed || w.ended {
			w.end()
		}
	}
}
