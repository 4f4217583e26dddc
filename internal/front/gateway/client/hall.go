package client

import (
	"fmt"
	"sync/atomic"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/gateway/report"
	"example.com/baton/internal/front/gateway/tracking"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// Hall is the clients and workers of one gateway, and what they share. It is safe for concurrent use.
type Hall struct {
	*base.Process
	Doors   pubsub.Doors
	Workers []*Worker

	Cluster   link.Cluster
	Scripts   *script.Cache
	guard     auth.Guard
	Roster    conn.Roster[*client]
	saidShort atomic.Bool // it has logged that consumers take seats
	budget    budget
	tracked   *tracking.Room
	uploads   *allowance.Allowance
	Office    pubsub.Office
	Accepted  atomic.Uint64
	LastID    atomic.Uint64 // of a connection
	blocked   atomic.Int64  // clients in a blocking pop

	unconfirmed pubsub.Unconfirmed
	relatives   atomic.Int32 // how many Config.Relatives there are

	plainPort, clusterPort *port
	successor              atomic.Pointer[moving.Successor]
	// Stopping says that it is not Ready, and draining that its connections are to be closed.
	Stopping, draining atomic.Bool
	stopBegan          atomic.Int64 // when it was first stopping, or 0
	Board              report.Board
}

// NewHall returns one with no workers yet, which seats so many connections.
func NewHall(p *base.Process, scripts *script.Cache, seats int) *Hall {
	g := &Hall{Process: p, Scripts: scripts, uploads: allowance.New(p.Config.BufferBytes)}
	g.Roster.SetLimit(seats)
	g.budget.limit, g.Office.Limit = p.Config.BufferBytes, p.Config.BufferBytes
	g.tracked = tracking.NewRoom(g.budget.trackingRoom)
	g.Cluster.Start(p.Config.Nodes, p.Config.Peers, p.Config.Cluster)
	g.plainPort, g.clusterPort = newPlainPort(g), newClusterPort(g)
	return g
}

// OnEachWorker runs f on the workers, one after another.
func (g *Hall) OnEachWorker(f func(*Worker)) {
	done := g.Host.NewSignal()
	for _, w := range g.Workers {
		w.Do(func() {
			f(w)
			done.Notify()
		})
		done.Wait(host.Forever)
	}
}

// LoginOf leaves the password out if the nodes need none.
func (g *Hall) LoginOf(user, password string) link.Login {
	if g.Config.Users().Open() {
		password = ""
	}
	return link.Login{User: user, Password: password}
}

// ServePipe takes a client of the node that the gateway is in.
func (g *Hall) ServePipe(end *loop.PipeEnd, state *command.Client, password string, inDoubt pubsub.Doubts) {
	state.ID = g.LastID.Add(1)
	c := newClient(g.Workers[g.Accepted.Add(1)%uint64(len(g.Workers))], g.plainPort, state.ID, state.Addr)
	c.state, c.call.Client, c.desk.password = state, state, password
	c.out.Proto = state.Labels().Proto
	g.Roster.Seat(c, c.state.ID, conn.KindOf(c.state.Rights))
	c.worker.Do(func() {
		c.Socket, c.HeardAt = c.task.AttachPipe(end), c.worker.Now
		c.noteLogin()
		c.inDoubt = inDoubt
	})
}

// stuckTime is how long a worker may take to answer a health check.
const stuckTime = 5 * time.Second

// Welcome takes a new connection, which has come through a door.
func (g *Hall) Welcome(conn host.Conn, asCluster bool, d *pubsub.Door) {
	c := g.clientFor(conn, asCluster, g.LastID.Add(1), g.Accepted.Add(1))
	g.seat(c, conn, false, func() {
		c.attach(conn)
		c.advanceTrail()
	})
	c.worker.Do(d.Pass())
}

// clientFor chooses a worker by the turn, which counts connections.
func (g *Hall) clientFor(raw host.Conn, asCluster bool, id, turn uint64) *client {
	p := g.plainPort
	if asCluster {
		p = g.clusterPort
	}
	return newClient(g.Workers[conn.WorkerFor(turn, len(g.Workers))], p, id, raw.RemoteAddr().String())
}

// seat has the client's worker call attach, or else turns the connection away.
func (g *Hall) seat(c *client, raw host.Conn, moved bool, attach func()) (seated bool) {
	kind := conn.KindOf(c.state.Rights)
	if moved && kind == conn.User {
		kind = conn.Moved
	}
	room, ousted := g.Roster.Seat(c, c.state.ID, kind)
	if ousted != nil {
		ousted.worker.Do(ousted.close)
	}
	if room {
		c.worker.Do(attach)
	} else {
		g.Roster.TurnAway(raw)
	}
	return room
}

// UsersChanged closes the connections whose users have lost a right or their password, and gives the others any new ones.
// Call it when Config.Users has a new answer.
func (g *Hall) UsersChanged() {
	for _, w := range g.Workers {
		w.Do(w.confineLinks)
	}
	for _, c := range g.Roster.All() {
		c.worker.Do(func() {
			c.leaveShortWay()
			if !c.state.Regrant(g.Config.Users()) {
				c.expel()
			} else if c.subscriber != nil {
				c.subscriber.Limits = c.state.Limits
			}
			if c.account != nil {
				c.account.Nodes.DismissIfOutdated()
			}
		})
	}
}

// Drain takes no more connections, closes each one once what it has begun is answered, and stops.
// It leaves no command in doubt that the timeout would not have.
func (g *Hall) Drain() {
	began := g.beginStop()
	g.draining.Store(true)
	g.stopListening()
	for _, w := range g.Workers {
		w.Do(w.endUserTimeouts)
	}
	for _, c := range g.Roster.All() {
		c.task.Post()
	}
	for until := max(g.Host.Now().Add(drainTime(g.Config.Timeout)), began.Add(stopTime)); g.Roster.Count() > 0 && g.Host.Now() < until; {
		g.Host.Sleep(5 * time.Millisecond)
	}
	g.Stop()
}

// beginStop may be called again, and returns the time of its first call.
func (g *Hall) beginStop() host.Instant {
	g.Stopping.Store(true)
	g.stopBegan.CompareAndSwap(0, int64(g.Host.Now()))
	return host.Instant(g.stopBegan.Load())
}

// Stop closes every connection at once.
func (g *Hall) Stop() {
	g.stopListening()
	for _, w := range g.Workers {
		w.Stop()
	}
}

func (g *Hall) stopListening() {
	for _, l := range g.Doors.All() {
		_ = l.Close()
	}
}

// Healthy fails if a worker hangs, which only a restart mends. It blocks until each has answered.
func (g *Hall) Healthy() error {
	for i, w := range g.Workers {
		answered := g.Host.NewSignal()
		if w.Do(answered.Notify); !answered.Wait(stuckTime) {
			return fmt.Errorf("worker %d has not answered for %s", i, stuckTime)
		}
	}
	return nil
}
