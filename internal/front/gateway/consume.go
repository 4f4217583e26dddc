package gateway

import (
	"bytes"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// A Consumer serves one client's CHANGES.CONSUME, over connections of its own.
type Consumer interface {
	// Consume writes the reply. It may block, and is called from any thread, once at a time.
	Consume(call ConsumeCall, out *resp.Writer)
	// Interrupt ends the wait of the call that is under way, or else of the next. It must not block.
	Interrupt()
	// HangUp says that the client has gone, perhaps during a call. It must not block.
	HangUp()
}

// A ConsumeCall is a command, with who sent it and the gateway's cluster.
type ConsumeCall struct {
	Args           [][]byte
	User, Password string
	Grant          auth.Grant
	Users          auth.Users // all of the gateway's
	Cluster        string     // its id
	Nodes          []string
	// Flush sends the reply so far, and empties its buffer. It blocks, and reports whether the client is still there.
	Flush func() bool
}

// consume starts no later command of the client until this one is answered.
func (c *client) consume(st *step) {
	w := c.worker
	if w.cfg.NewConsumer == nil {
		c.out.Error(errNodesOnly)
		return
	}
	if why := c.unreachable(); why != "" {
		c.refuse(why)
		return
	}
	if c.consumer == nil {
		c.consumer = w.cfg.NewConsumer()
	}
	call := ConsumeCall{User: c.account.user, Password: c.account.password, Grant: c.state.Grant, Users: w.cfg.Users(), Cluster: w.cluster.id(), Nodes: w.cluster.addrs()}
	for _, arg := range st.args {
		call.Args = append(call.Args, bytes.Clone(arg))
	}
	consumer, reply := c.consumer, &resp.Writer{Proto: c.out.Proto}
	c.busy, call.Flush = true, func() bool { return c.sendPart(reply) }
	w.host.Go(func() {
		consumer.Consume(call, reply)
		w.Do(func() {
			if c.busy, c.out.midReply = false, false; !c.Closed() {
				start := len(c.out.Buf)
				c.out.Raw(reply.Buf)
				c.keepInOrder(start)
				c.task.Post()
			}
		})
	})
}

// sendPart is for another thread. It waits until the client has been sent all its earlier output.
func (c *client) sendPart(part *resp.Writer) (open bool) {
	h := c.worker.host
	looked := h.NewSignal()
	for pause := 100 * time.Microsecond; ; pause = min(2*pause, longestPause) {
		c.worker.Do(func() {
			defer looked.Notify()
			if open = !c.Closed(); open && c.head == nil && c.out.unsent() == 0 {
				c.out.Raw(part.Buf)
				c.out.midReply, part.Buf = true, part.Buf[:0]
				c.touch()
			}
		})
		if looked.Wait(host.Forever); !open || len(part.Buf) == 0 {
			return open
		}
		h.Sleep(pause)
	}
}
