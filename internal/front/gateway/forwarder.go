package gateway

import (
	"math"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// Forwarder is a gateway inside a node, whose clients are that node's sessions. They send it the commands that belong
// to other nodes, where a redirect would do harm. It is safe for concurrent use.
type Forwarder struct{ port *port }

// StartForwarder returns one that knows the scripts of its node. h must dial connections that need no login.
func StartForwarder(h host.Host, cfg Config, scripts *script.Cache) (*Forwarder, error) {
	cfg.fillDefaults()
	g := &Gateway{cfg: cfg, host: h, inNode: true, scripts: scripts, uploads: allowance.New(cfg.BufferBytes)}
	g.budget.limit = cfg.BufferBytes
	g.roster.SetLimit(math.MaxInt) // the node bounds its sessions
	g.cluster.start(cfg.Nodes)
	if err := g.startWorkers(); err != nil {
		return nil, err
	}
	for _, w := range g.workers {
		w.timeOnlyOutages()
	}
	return &Forwarder{newPlainPort(g)}, nil
}

// Stop ends its threads.
func (f *Forwarder) Stop() { f.port.Stop() }

// Serve takes a client that has logged in already, and owns its state from now on. Its links log in with that
// password, so the other nodes hold its scripts to the same rights and limits.
func (f *Forwarder) Serve(end *loop.PipeEnd, state *command.Client, password string, inDoubt pubsub.Doubts) {
	g := f.port.Gateway
	state.ID = g.accepted.Add(1)
	c := newClient(g.workers[state.ID%uint64(len(g.workers))], f.port, state.ID, state.Addr)
	c.state, c.call.Client, c.desk.password = state, state, password
	c.out.Proto = state.Labels().Proto
	g.roster.Seat(c, c.state.ID, conn.KindOf(c.state.Rights))
	c.worker.Do(func() {
		c.Socket, c.HeardAt = c.task.AttachPipe(end), c.worker.now
		c.noteLogin()
		c.inDoubt = inDoubt
	})
}

// mostEagerLinks is the size of cluster above which a forwarder or courier dials a node only once it needs it. Every
// node has both, and one wave of role changes or messages can start them all. A thousand would dial a million links, whose
// handshakes keep the voters from hearing each other. Its own node is a seed, so it still follows the map.
const mostEagerLinks = 16

// demand says whether a request or a feed has wanted a link since that last failed.
type demand uint8

const (
	unasked demand = iota
	dormant        // unasked, and so not being dialled
	asked
)

func (l *link) mayLieDormant() bool {
	return l.account.inNode && len(l.account.links) > mostEagerLinks && !l.seed && l.standbyFor == 0 && l.demand != asked
}

func (l *link) noteDemand() {
	if l.demand == dormant {
		l.task.Post()
	}
	l.demand = asked
}

// timeOnlyOutages keeps a request's timeout from running while its active is at work. A node's own commands have no
// limit on that, and a write that was given up on would run all the same, and lose what it pops. The wait still ends,
// since the active answers or refuses each request, and a link that falls silent is closed.
func (w *worker) timeOnlyOutages() {
	var extension *loop.Task
	extension = w.NewTask(func() {
		extension.RunBy(w.now.Add(w.period())) // less than any request is given (client.due)
		for _, a := range w.accountsInOrder() {
			for p := range a.queues {
				if q := &a.queues[p]; q.atWork() {
					q.renewTimeouts()
				}
			}
		}
	})
	extension.Post()
}

// atWork reports whether the queue's requests wait for an active that answers pings, and has not refused them.
func (q *queue) atWork() bool {
	return q.head != nil && q.link.up && !q.link.pinged && q.pause == 0
}

func (q *queue) renewTimeouts() {
	for r := q.head; r != nil; r = r.after {
		left := q.account.cfg.Timeout
		if r.slow {
			left /= 2 // it stays overdue, or others could pass it for ever (endRecall)
		}
		r.due = max(r.due, q.account.now.Add(left))
	}
}
