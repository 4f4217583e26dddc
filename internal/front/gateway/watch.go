package gateway

import (
	"bytes"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/multi"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

// One client's watches take only a small part of the room that a link has.
const maxWatchedKeys, maxWatchBytes = 1024, 256 << 10

// watch is the keys that a WATCH command has in one slot, as a node keeps them on a link.
//
// Its name on the node is the tag of its last sending. If all sendings shared a name, an earlier one could reach the
// node late, after the keys had been read and changed, and make them look unchanged. EXEC waits for the WATCH's answer,
// as any write waits for reads, so it knows the final name.
type watch struct {
	multi.Watch
	keys []byte // as RESP strings

	link      *link
	partition int
	// name is 0, which no node knows, while there is no sending or if the watch has failed or ended.
	name uint64
	// mayCross says that a crossing may come to depend on it. That goes by another link, so it needs since, the node's
	// word for when the watch began.
	mayCross bool
	since    string
}

func (c *client) watch(st *step) {
	why := st.badKeys
	if why == command.ErrTextCrossSlot && c.mayCross() {
		why = c.unreachable()
	}
	if why != "" {
		c.refuseWatch(why)
		return
	}
	watches := c.watchesOf(st)
	keys, size := c.multi.Watched()
	for _, w := range watches {
		keys, size = keys+w.Keys, size+w.Bytes
	}
	if keys > maxWatchedKeys || size > maxWatchBytes {
		c.refuseWatch("ERR through a gateway, a connection watches at most 1,024 keys and 256 KiB")
		return
	}
	for _, w := range watches {
		c.multi.AddWatch(w)
	}
	if len(watches) > 1 {
		c.watchAcross(watches)
		return
	}
	r := c.worker.newRequest(once.Watch)
	r.setWatch(watches[0])
	c.start(r, st.slot)
}

// watchesOf returns one for each slot of a WATCH's keys. It stops once they are past the limit.
func (c *client) watchesOf(st *step) (watches []*watch) {
	bySlot := map[int]*watch{}
	for _, key := range st.args[1:min(len(st.args), 2+maxWatchedKeys)] {
		slot := st.slot
		if slot < 0 {
			slot = resp.Slot(key)
		}
		if bySlot[slot] == nil {
			bySlot[slot] = &watch{Watch: multi.Watch{Slot: slot}, mayCross: c.mayCross()}
			watches = append(watches, bySlot[slot])
		}
		w := bySlot[slot]
		out := resp.Writer{Buf: w.keys}
		out.Bulk(key)
		w.keys, w.Keys, w.Bytes = out.Buf, w.Keys+1, len(out.Buf)
	}
	return watches
}

func (r *request) setWatch(w *watch) {
	r.buf, r.args, r.watches = append(r.buf[:0], w.keys...), w.Keys, []*watch{w}
}

func (c *client) watchAcross(watches []*watch) {
	g := c.newGather(false, maxPending, allOK{})
	g.whole.verb, g.whole.watches = once.Watch, watches
	for _, w := range watches {
		r := g.addPart(c.account.queueFor(w.Slot), nil)
		c.heldBytes += len(w.keys) - len(r.buf)
		r.setWatch(w)
	}
	g.start()
}

func (c *client) refuseWatch(why string) {
	c.multi.RefuseWatch(new(watch))
	c.refuse(why)
}

func (w *watch) sent(q *queue, tag uint64) {
	w.Release()
	w.link, w.partition, w.name = q.link, q.partition, tag
}

// confirm turns the node's answer into the client's reply.
func (w *watch) confirm(answer []byte) (reply []byte) {
	if w.Confirmed = !bytes.HasPrefix(answer, []byte("-")); !w.Confirmed {
		return answer
	}
	since, _, _ := resp.CutElement(answer)
	w.since = string(since.Text)
	return []byte("+OK\r\n")
}

// Release implements multi.Watcher.
func (w *watch) Release() {
	if w.name != 0 {
		w.link.unwatch(w.partition, w.name)
		w.name = 0
	}
}

// settleWatches ends those that a finished request leaves no use for.
func (r *request) settleWatches() {
	for _, w := range r.watches {
		if r.verb != once.Watch || !w.Confirmed || w.Ended {
			multi.End(w)
		}
	}
}
