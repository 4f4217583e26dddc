package gateway

import (
	"iter"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/host"
)

// How a gateway gives its connections to its successor, so that their clients notice nothing.
//
// A connection that has been invited starts no more commands, and moves once those that have begun are answered. So no
// request, id or link has to move: only the socket, its unstarted input, and what its commands have made of it. A
// transaction or a watch first runs to its end here. A blocked pop goes back into the input with the rest of its time,
// and a subscriber takes its places in the logs along (moving_subscriber.go).
//
// One that the successor cannot take is drained instead, as soon as that costs it no subscription, watch or pop.

// maxMovedBytes is the most input that moves. A connection that has more works on until it has less.
const maxMovedBytes = 1 << 20

// Moved is what goes with a connection. Its fields keep their names from one release to the next.
type Moved struct {
	Client      command.Portable
	ClusterPort bool
	Input       []byte // that has been read, but not started
	// PopWaited is how long the first command of that has been blocked, which keeps its place among the waiters.
	PopWaited time.Duration
	// InputWaited is how much of its timeout any other first command has used.
	InputWaited time.Duration `json:",omitempty"`
	// Owed says that the reply to a write is still on its way. The rest are the client's fields of the same names.
	Owed, Doubts, Waited, Failed bool

	Topics []MovedTopic
	Places []MovedPlace
	Ticket *Ticket `json:",omitempty"`

	// Remains is set if it comes from a gateway that has crashed (trailing.go).
	Remains *trail.Remains `json:"-"`
}

// Successor takes connections. Workers call it, so it must not block.
type Successor interface {
	Takes(host.Socket) bool
	// ShowsTickets reports whether it gives a Moved's to the nodes. Otherwise they would count the subscriber twice.
	ShowsTickets() bool
	// Take leaves the socket closed. If the connection does not arrive, it must come back through Adopt.
	Take(host.Socket, *Moved)
}

// move is how far a client is on its way to a successor.
type move struct {
	to        *Successor // that has invited it
	invitedAt host.Instant
	// unsettled says that a write which was answered UNKNOWN may still land. Only this gateway can keep it in order.
	unsettled bool
	popWaited time.Duration // of the Moved that it came with, until that pop has begun again
}

// SetSuccessor begins a handover, or with nil calls it off.
func (g *Gateway) SetSuccessor(to Successor) {
	if to == nil {
		g.successor.Store(nil)
	} else {
		g.successor.Store(&to)
	}
}

// Invitations asks one more connection to go to the successor at each step. The others are served as ever, so the
// caller's pace decides how many wait at once.
func (g *Gateway) Invitations() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, c := range g.roster.All() {
			if c.worker.Do(c.invite); !yield(i) {
				return
			}
		}
	}
}

// Vacant reports that the gateway has no connection, and no listener that could bring one. The nodes also know
// where its subscribers have gone.
func (g *Gateway) Vacant() bool {
	return g.accepting.Load() == 0 && g.roster.Count() == 0 && g.departing.Load() == 0
}

func (c *client) invite() {
	if to := c.worker.successor.Load(); c.move.to != to {
		c.move.to, c.move.invitedAt = to, c.worker.now
		if c.consumer != nil && c.busy {
			c.consumer.Interrupt()
		}
	}
	c.settle()
	c.touch()
}

func (c *client) settle() {
	c.move.unsettled = c.move.unsettled && c.account != nil && (c.inDoubt.Any() || c.account.hasWithdrawn())
}

func (a *account) hasWithdrawn() bool {
	for p := range a.queues {
		for q := range a.queues[p].withLanes {
			for r := q.head; r != nil; r = r.after {
				if r.withdrawn() {
					return true
				}
			}
		}
	}
	return false
}

func (c *client) invited() bool {
	return c.move.to != nil && c.move.to == c.worker.successor.Load()
}

// unbound reports that nothing but its unanswered commands ties the client to this gateway.
func (c *client) unbound() bool {
	ends := c.Closing() || c.ended || c.gone || c.Socket.Ended() || c.leaving()
	return !ends && !c.multi.Begun() && !c.move.unsettled && !c.repeats() && !c.Cutoff.On() && !c.out.blocked && c.Socket.Buffered() <= maxMovedBytes
}

// pausesUntil returns when an invited client next starts commands. It does so now and then, or one that is stuck in an
// outage would use up the time of those behind it.
func (c *client) pausesUntil() host.Instant {
	period := c.worker.cfg.Timeout / 8
	return c.worker.now.Add(period*7/8 - c.worker.now.Sub(c.move.invitedAt)%period)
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
	case !(*c.move.to).Takes(c.Socket.Host()):
		if consumes && c.head == nil && c.out.unsent() == 0 {
			c.expel()
		}
		return c.dismissed
	case !consumes && c.pausesUntil() <= c.worker.now:
		return false
	case c.tail != nil:
		c.tail.endsBatch = true
	default:
		c.batchEnded = true
	}
	c.leaveLine()
	c.task.RunBy(max(c.pausesUntil(), c.worker.now.Add(time.Millisecond)))
	return true
}

// dismissIfImmovable comes before a round's replies are written, since the client pauses until it has them.
func (c *client) dismissIfImmovable() {
	if c.invited() && c.unbound() && !c.busy && !c.state.Subscribed && !(*c.move.to).Takes(c.Socket.Host()) {
		c.dismissed = true
	}
}

// moveIfQuiet comes after they are written.
func (c *client) moveIfQuiet() {
	if !c.invited() || !c.unbound() || !(*c.move.to).Takes(c.Socket.Host()) {
		return
	}
	if c.head != nil || c.out.unsent() > 0 || c.busy && c.pop == nil || c.subscriber != nil && !c.subscriber.Mailbox.Empty() {
		return
	}
	m := c.moved()
	if c.pop != nil {
		m.Input, m.PopWaited = c.pop.remainder(), c.worker.now.Sub(c.pop.arrived)
	} else {
		m.InputWaited, _ = c.oldestWait()
	}
	m.Input = c.Socket.AppendBuffered(m.Input)
	if c.subscriber != nil {
		m.Topics, m.Places = c.subscriber.moved()
	}
	if len(m.Topics) > 0 && (*c.move.to).ShowsTickets() {
		m.Ticket = c.subscriber.depart()
	}
	c.trailing.trail.Break()
	(*c.move.to).Take(c.Socket.Host(), m)
	c.dismissed = true
	c.close()
}

// moved leaves out the input and the subscriptions.
func (c *client) moved() *Moved {
	return &Moved{
		Client: c.state.Portable(), ClusterPort: c.desk.shown != nil, PopWaited: c.move.popWaited,
		Owed: c.Socket.Owes(), Doubts: c.doubts, Waited: c.waited, Failed: c.failed,
	}
}

// remainder returns the command that waits for the rest of the pop's time.
func (p *blockedPop) remainder() []byte {
	args := p.arguments()
	if p.until != host.Never {
		args = p.client.starting.WithTimeout(args, p.until.Sub(p.client.worker.now))
	}
	var w resp.Writer
	w.Command(args)
	return w.Buf
}

// mapTime is how long a subscriber that has moved waits for a map.
const mapTime = time.Minute

// Adopt serves a connection that has moved.
func (g *Gateway) Adopt(conn host.Conn, m *Moved) {
	p := g.plainPort
	if m.ClusterPort {
		p = g.clusterPort
	}
	c := g.clientFor(conn, p, m.Client.ID)
	admitted := c.state.Become(m.Client, g.cfg.Users())
	c.desk.password, c.out.Proto = g.loginOf(m.Client.User, m.Client.Password).password, m.Client.Proto
	c.doubts, c.waited, c.failed, c.move.popWaited = m.Doubts, m.Waited, m.Failed, m.PopWaited
	g.seat(c, conn, func() {
		switch c.attach(conn); {
		case c.Closed():
		case !admitted:
			c.expel()
		default:
			if c.Socket.Preload(m.Input); m.Owed {
				c.Socket.Owe()
			}
			if c.resumeWait(m.InputWaited); len(m.Topics) > 0 {
				c.resubscribe(m, c.worker.now.Add(mapTime))
			} else if m.Remains != nil {
				c.takeUp(m.Remains)
			}
			c.advanceTrail()
		}
	})
}
