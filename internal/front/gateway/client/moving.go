package client

import (
	"iter"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/gateway/topics"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// How a gateway gives its connections to its successor, so that their clients notice nothing.
//
// A connection that has been invited starts no more commands, and moves once those that have begun are answered. So no
// request, id or link has to move: only the socket, its unstarted input, and what its commands have made of it. A
// transaction or a watch first runs to its end here. A blocked pop goes back into the input with the rest of its time,
// and a subscriber takes its places in the logs along (topics/moving_subscriber.go).
//
// One that the successor cannot take is drained instead, as soon as that costs it no subscription, watch or pop.

// maxMovedBytes is the most input that moves. A connection that has more works on until it has less.
const maxMovedBytes = 1 << 20

// move is how far a client is on its way to a successor.
type move struct {
	to        *moving.Successor // that has invited it
	invitedAt host.Instant
	// unsettled says that a write which was answered UNKNOWN may still land. Only this gateway can keep it in order.
	unsettled bool
	popWaited time.Duration // of the Moved that it came with, until that pop has begun again
	// inheritedBytes is how much of its input had come before a gateway crashed, by crashedAt.
	inheritedBytes int64
	crashedAt      host.Instant
}

// lastSentAt is when the client was last heard, here or by a gateway that has crashed. All its input must have begun.
func (c *client) lastSentAt() host.Instant {
	if c.move.inheritedBytes > 0 && c.Socket.Offset() == c.move.inheritedBytes {
		return c.move.crashedAt
	}
	return c.HeardAt
}

// SetSuccessor is that of the gateway.
func (g *Hall) SetSuccessor(to moving.Successor) {
	if to == nil {
		g.successor.Store(nil)
	} else {
		g.successor.Store(&to)
	}
}

// Invitations is that of the gateway.
func (g *Hall) Invitations() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, c := range g.Roster.All() {
			if c.worker.Do(c.invite); !yield(i) {
				return
			}
		}
	}
}

// CountConnections is that of the gateway.
func (g *Hall) CountConnections(counts func(host.Socket) bool) (n int) {
	all := g.Roster.All()
	g.OnEachWorker(func(w *Worker) {
		for _, c := range all {
			if c.worker == w && c.Socket != nil && counts(c.Socket.Host()) {
				n++
			}
		}
	})
	return n
}

func (c *client) invite() {
	if to := c.worker.Hall.successor.Load(); c.move.to != to {
		c.leaveShortWay()
		c.move.to, c.move.invitedAt = to, c.worker.Now
		if c.consuming {
			c.consumer.Interrupt()
		}
	}
	c.settle()
	c.Touch()
}

func (c *client) settle() {
	c.move.unsettled = c.move.unsettled && c.account != nil && (c.inDoubt.Any() || c.account.HasWithdrawn())
}

func (c *client) invited() bool {
	return c.move.to != nil && c.move.to == c.worker.Hall.successor.Load()
}

// successorTakes reports whether an invited client can move at all.
func (c *client) successorTakes() bool {
	to := *c.move.to
	return to.Takes(c.Socket.Host()) && !c.redirects() && (!c.tracks() || to.Tracks())
}

// unbound reports that nothing but its unanswered commands ties the client to this gateway.
func (c *client) unbound() bool {
	ends := c.Closing() || c.ended || c.gone || c.Socket.Ended() || c.leaving()
	return !ends && !c.multi.Begun() && !c.move.unsettled && !c.repeats() && !c.Cutoff.On() && !c.Parser.Skipping() && !c.out.Blocked && c.Socket.Buffered() <= maxMovedBytes
}

// pausesUntil returns when an invited client next starts commands. It does so now and then, or one that is stuck in an
// outage would use up the time of those behind it.
func (c *client) pausesUntil() host.Instant {
	period := c.worker.Config.Timeout / 8
	return c.worker.Now.Add(period*7/8 - c.worker.Now.Sub(c.move.invitedAt)%period)
}

// awaitsMove is mustWait while there is a successor. A consumer never goes on here, since it may have joined there
// through another connection of its pool.
func (c *client) awaitsMove(spec *command.Spec) bool {
	consumes := spec != nil && spec.Name == "changes.consume"
	if consumes {
		c.invite()
	}
	switch {
	case !c.invited() || !c.unbound():
		return false
	case !c.successorTakes():
		if consumes && c.head == nil && c.out.Unsent() == 0 {
			c.expel()
		}
		return c.dismissed
	case !consumes && c.pausesUntil() <= c.worker.Now:
		return false
	case c.tail != nil:
		c.tail.EndsBatch = true
	default:
		c.batchEnded = true
	}
	c.leaveLine()
	c.task.RunBy(max(c.pausesUntil(), c.worker.Now.Add(time.Millisecond)))
	return true
}

// dismissIfImmovable comes before a round's replies are written, since the client pauses until it has them.
func (c *client) dismissIfImmovable() {
	if c.invited() && c.unbound() && !c.busy && (!c.state.Subscribed || c.redirects()) && !c.successorTakes() {
		c.dismissed = true
	}
}

// moveIfQuiet comes after they are written.
func (c *client) moveIfQuiet() {
	if !c.invited() || !c.unbound() || !c.successorTakes() {
		return
	}
	if c.head != nil || c.out.Unsent() > 0 || c.busy && c.pop == nil || c.subscriber != nil && !c.subscriber.Mailbox.Empty() {
		return
	}
	if c.emptiesCache() {
		return
	}
	c.advanceTrail() // which is what a crash on its way would leave of it
	m := c.moved()
	m.CachesNothing = c.cachesNothing()
	if c.pop != nil {
		m.Input, m.PopWaited = c.pop.remainder(), c.worker.Now.Sub(c.pop.arrived)
	} else {
		m.InputWaited, _ = c.oldestWait()
	}
	m.Input = c.Socket.AppendBuffered(m.Input)
	if c.subscriber != nil {
		m.Topics, m.Places = c.subscriber.Moved()
	}
	if len(m.Topics) > 0 && (*c.move.to).ShowsTickets() {
		m.Ticket = c.subscriber.Depart()
	}
	m.Trail, c.trailing.trail = c.trailing.trail, nil
	(*c.move.to).Take(c.Socket.Host(), m)
	c.dismissed = true
	c.close()
}

// moved leaves out the input and the subscriptions.
func (c *client) moved() *moving.Moved {
	return &moving.Moved{
		Client: c.state.Portable(), ClusterPort: c.desk.shown != nil, PopWaited: c.move.popWaited,
		Owed: c.Socket.Owes(), Doubts: c.doubts, Waited: c.waited, Failed: c.failed, Tracking: c.movedTracking(), Tracks: c.tracks(),
	}
}

// remainder returns the command that waits for the rest of the pop's time.
func (p *blockedPop) remainder() []byte {
	args := p.arguments()
	if p.until != host.Never {
		args = p.client.starting.WithTimeout(args, p.until.Sub(p.client.worker.Now))
	}
	var w resp.Writer
	w.Command(args)
	return w.Buf
}

// mapTime is how long a subscriber that has moved waits for a map.
const mapTime = time.Minute

// Adopt is that of the gateway.
func (g *Hall) Adopt(conn host.Conn, m *moving.Moved) {
	c := g.clientFor(conn, m.ClusterPort, m.Client.ID, m.Client.ID)
	admitted := c.state.Become(m.Client, g.Config.Users())
	c.desk.password, c.out.Proto = g.LoginOf(m.Client.User, m.Client.Password).Password, m.Client.Proto
	c.doubts, c.waited, c.failed, c.move.popWaited = m.Doubts, m.Waited, m.Failed, m.PopWaited
	c.hasWritten = true // for all that a trail or an older gateway can tell
	seated := g.seat(c, conn, true, func() {
		c.trailing.trail = m.Trail
		if c.attach(conn); c.Socket == nil {
			c.endTrail()
		} else if m.Trail != nil {
			m.Trail.Socket = c.Socket.Host()
			c.Socket.Interpose(m.Trail)
		}
		switch {
		case c.Closed():
		case !admitted:
			c.expel()
		default:
			c.adoptTracking(m)
			if c.Socket.Preload(m.Input); m.Owed {
				c.Socket.Owe()
			}
			if c.resumeWait(m.InputWaited); len(m.Topics) > 0 {
				c.resubscribe(m, c.worker.Now.Add(mapTime))
			} else if m.Remains != nil {
				c.move.inheritedBytes, c.move.crashedAt = int64(len(m.Input)), c.worker.Now.Add(-m.Unheard)
				c.takeUp(m.Remains)
			}
			c.advanceTrail()
		}
	})
	if !seated && m.Trail != nil {
		g.Config.Keeper.Drop(m.Trail)
	}
}

// resubscribe gives a client that has moved its subscriptions again, once there is a map. It starts no command before.
func (c *client) resubscribe(m *moving.Moved, due host.Instant) {
	const pollTime = 5 * time.Millisecond
	w := c.worker
	spec, _ := c.state.Lookup([][]byte{[]byte("subscribe"), nil})
	switch c.busy = false; {
	case c.Closing():
	case c.state.Rights&spec.Rights != spec.Rights || c.account == nil || w.Now >= due:
		c.expel()
	case c.account.Queues == nil:
		c.busy = true
		w.NewTask(func() { c.resubscribe(m, due) }).RunBy(w.Now.Add(pollTime))
	default:
		c.subscriber = &topics.Subscriber{Mailbox: w.Hall.Office.NewMailbox(c.task), Nodes: &c.account.Nodes, Limits: c.state.Limits, Proto: m.Client.Proto}
		c.state.SetSubscribed(true)
		if allowed := c.subscriber.Resume(m); !allowed {
			c.expel()
		}
		c.task.Post()
	}
}
