package client

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/multi"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

// One client's watches take only a small part of the room that a link has.
const maxWatchedKeys, maxWatchBytes = 1024, 256 << 10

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
		c.inParts().Watch(watches)
		return
	}
	r := c.worker.pool.NewRequest(once.Watch)
	r.SetWatch(watches[0])
	c.start(r, st.slot)
}

// watchesOf returns one for each slot of a WATCH's keys. It stops once they are past the limit.
func (c *client) watchesOf(st *step) (watches []*queue.Watch) {
	bySlot := map[int]*queue.Watch{}
	for _, key := range st.args[1:min(len(st.args), 2+maxWatchedKeys)] {
		slot := st.slot
		if slot < 0 {
			slot = resp.Slot(key)
		}
		if bySlot[slot] == nil {
			bySlot[slot] = &queue.Watch{Watch: multi.Watch{Slot: slot}, MayCross: c.mayCross()}
			watches = append(watches, bySlot[slot])
		}
		w := bySlot[slot]
		out := resp.Writer{Buf: w.Encoded}
		out.Bulk(key)
		w.Encoded, w.Keys, w.Bytes = out.Buf, w.Keys+1, len(out.Buf)
	}
	return watches
}

func (c *client) refuseWatch(why string) {
	c.multi.RefuseWatch(new(queue.Watch))
	c.refuse(why)
}
