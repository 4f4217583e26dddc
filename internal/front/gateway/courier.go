package gateway

import (
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
)

// Courier is a gateway with no port, inside a node. It posts the messages of the node's own clients, and hears their
// topics, wherever in the cluster those are. It is safe for concurrent use.
type Courier struct {
	worker *worker
	task   *loop.Task

	mu      rank.Mutex[rank.Leaf]
	errands []errand

	waiting []errand // for the first map
}

// errand is work for the courier's thread. It is given nil if there is no map by its time.
type errand struct {
	run func(*account)
	due host.Instant
}

// StartCourier returns one that learns the map from the node at addr. h must dial connections that need no login.
func StartCourier(h host.Host, addr string, timeout time.Duration) (*Courier, error) {
	g := &Gateway{cfg: Config{Nodes: []string{addr}, Timeout: timeout}, host: h, isCourier: true}
	g.cfg.fillDefaults()
	g.cluster.start(g.cfg.Nodes)
	if err := g.startWorkers(); err != nil {
		return nil, err
	}
	c := &Courier{worker: g.workers[0]}
	c.task = c.worker.NewTask(c.run)
	return c, nil
}

// Stop ends its thread.
func (c *Courier) Stop() { c.worker.Stop() }

func (c *Courier) do(run func(*account)) {
	c.mu.Lock()
	c.errands = append(c.errands, errand{run: run})
	c.mu.Unlock()
	c.task.Post()
}

func (c *Courier) run() {
	w, known := c.worker, len(c.waiting)
	c.mu.Lock()
	c.waiting, c.errands = append(c.waiting, c.errands...), nil
	c.mu.Unlock()
	for i := range c.waiting[known:] {
		c.waiting[known+i].due = w.now.Add(w.cfg.Timeout)
	}
	a := w.account(login{user: auth.DefaultUser})
	if a.queues == nil {
		a = nil
	}
	for ; len(c.waiting) > 0 && (a != nil || c.waiting[0].due <= w.now); c.waiting[0], c.waiting = (errand{}), c.waiting[1:] {
		c.waiting[0].run(a)
	}
	if len(c.waiting) > 0 {
		c.task.RunBy(w.now.Add(time.Millisecond))
	}
}

// Post sends mail home, after all that was posted before. done is called on the courier's thread, with the first
// error or else the last reply. That may take for ever. Mail is owed if it is a saved transaction's.
func (c *Courier) Post(mail pubsub.Mail, owed bool, done func(outcome []byte)) {
	c.do(func(a *account) {
		if a == nil {
			done([]byte("-" + errUnavailable + "\r\n"))
		} else {
			a.post(mail, owed, done)
		}
	})
}

// NewSubscriber returns one whose mailbox posts w.
func (c *Courier) NewSubscriber(w loop.Waker) *Subscriber {
	return &Subscriber{Mailbox: c.worker.office.NewMailbox(w), courier: c}
}

// Ask begins a change for a courier's subscriber. Its answer comes through the mailbox.
func (s *Subscriber) Ask(what Change) {
	s.courier.do(func(a *account) {
		if a == nil && !what.ends {
			s.Mailbox.Put(&pubsub.Push{Answers: true, HangsUp: true}) // see change.mayRenew
			return
		}
		if a == nil {
			s.Mailbox.Put(&pubsub.Push{Bytes: []byte("-" + errUnavailable + "\r\n"), Answers: true})
			return
		}
		s.account = a
		s.start(what)
	})
}

// SetLimits gives a courier's subscriber its user's new limits.
func (s *Subscriber) SetLimits(limits *auth.Limits) {
	s.courier.do(func(*account) { s.limits = limits })
}

// Close ends the subscriptions of a courier's subscriber.
func (s *Subscriber) Close() { s.courier.do(func(*account) { s.close() }) }
