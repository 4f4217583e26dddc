package client

import (
	"bytes"
	"time"

	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// consume starts no later command of the client until this one is answered.
func (c *client) consume(st *step) {
	w := c.worker
	if w.Config.NewConsumer == nil {
		c.out.Error(errNodesOnly)
		return
	}
	if why := c.unreachable(); why != "" {
		c.refuse(why)
		return
	}
	if c.consumer == nil {
		c.consumer = w.Config.NewConsumer()
	}
	call := base.ConsumeCall{User: c.account.Nodes.User, Password: c.account.Nodes.Password, Grant: c.state.Grant, Users: w.Config.Users(), Cluster: w.Hall.Cluster.ID(), Nodes: w.Hall.Cluster.Addrs()}
	call.DialTime, call.Borrow = w.Hall.Cluster.DialTime, w.Hall.borrow
	for _, arg := range st.args {
		call.Args = append(call.Args, bytes.Clone(arg))
	}
	spec := st.spec
	consumer, reply := c.consumer, &resp.Writer{Proto: c.out.Proto}
	c.busy, c.consuming, call.Flush = true, true, func() bool { return c.sendPart(reply) }
	w.Host.Go(func() {
		consumer.Consume(call, reply)
		w.Do(func() {
			if c.busy, c.consuming, c.out.MidReply = false, false, false; !c.Closed() {
				start := len(c.out.Buf)
				c.call.NoteReply(spec, reply.Buf)
				c.out.Raw(reply.Buf)
				c.keepInOrder(start)
				c.task.Post()
			}
		})
	})
}

func (g *Hall) borrow(descriptors int) (giveBack func()) {
	lent, seats := g.Roster.Lend(descriptors, g.Config.SpareDescriptors)
	if seats > 0 && g.saidShort.CompareAndSwap(false, true) {
		g.Config.Log.Warn("the limit on open files leaves CHANGES.CONSUME only what other clients do not use; raise it with ulimit -n or LimitNOFILE",
			"files_for_each", descriptors)
	}
	if !lent {
		return nil
	}
	return func() { g.Roster.Lend(-descriptors, g.Config.SpareDescriptors) }
}

// sendPart is for another thread. It waits until the client has been sent all its earlier output.
func (c *client) sendPart(part *resp.Writer) (open bool) {
	h := c.worker.Host
	looked := h.NewSignal()
	for pause := 100 * time.Microsecond; ; pause = min(2*pause, base.LongestPause) {
		c.worker.Do(func() {
			defer looked.Notify()
			if open = !c.Closed(); open && c.head == nil && c.out.Unsent() == 0 {
				c.out.Raw(part.Buf)
				c.out.MidReply, part.Buf = true, part.Buf[:0]
				c.Touch()
			}
		})
		if looked.Wait(host.Forever); !open || len(part.Buf) == 0 {
			return open
		}
		h.Sleep(pause)
	}
}
