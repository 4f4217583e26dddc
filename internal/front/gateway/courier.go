package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/storage/record"
)

// Courier is a gateway with no port, inside a node. It posts the messages of the node's own clients and partitions,
// and hears those clients' topics, wherever in the cluster those are. It is safe for concurrent use.
type Courier struct {
	worker *worker
	task   *loop.Task

	mu      rank.Mutex[rank.Leaf]
	errands []errand

	waiting []errand                // for the first map
	account atomic.Pointer[account] // once it has that

	// accountOf has that of each user who has subscribed, and opened those of them that are not the default user's.
	accountOf map[string]*account
	opened    []*account
}

// errand is work for the courier's thread. It is given nil if there is no map by its time.
type errand struct {
	run  func(*account)
	user string       // whose subscriber it is for, or ""
	due  host.Instant // 0 stands for a timeout after it is first seen
}

// StartCourier returns one that learns the map from the node at addr. h must dial connections that need no login.
func StartCourier(h host.Host, addr string, timeout time.Duration) (*Courier, error) {
	g := &Gateway{cfg: Config{Nodes: []string{addr}, Timeout: timeout}, host: h, inNode: true, scripts: new(script.Cache)}
	g.cfg.fillDefaults()
	g.cluster.start(g.cfg.Nodes)
	if err := g.startWorkers(); err != nil {
		return nil, err
	}
	c := &Courier{worker: g.workers[0], accountOf: map[string]*account{}}
	c.task = c.worker.NewTask(c.run)
	return c, nil
}

// Stop ends its thread.
func (c *Courier) Stop() { c.worker.Stop() }

func (c *Courier) do(run func(*account)) { c.add(errand{run: run}) }

func (c *Courier) add(e errand) {
	c.mu.Lock()
	c.errands = append(c.errands, e)
	c.mu.Unlock()
	c.task.Post()
}

func (c *Courier) run() {
	w, known := c.worker, len(c.waiting)
	c.mu.Lock()
	c.waiting, c.errands = append(c.waiting, c.errands...), nil
	c.mu.Unlock()
	for i := range c.waiting[known:] {
		if e := &c.waiting[known+i]; e.due == 0 {
			e.due = w.now.Add(w.cfg.Timeout)
		}
	}
	c.account.Store(c.accountFor(""))
	c.waiting = slices.DeleteFunc(c.waiting, func(e errand) bool {
		a := c.accountFor(e.user)
		if a == nil && w.now < e.due {
			return false
		}
		e.run(a)
		return true
	})
	if len(c.waiting) > 0 {
		c.task.RunBy(w.now.Add(time.Millisecond))
	}
}

// mostUserAccounts bounds a courier's links, since each account has one to every node that it listens to.
const mostUserAccounts = 16

// accountFor returns nil until the account has a map. Each user's subscribers have one of their own, and so a listener, as
// on a gateway. One user's patterns then keep no other's messages waiting (matching.go). Further users share them in turn.
func (c *Courier) accountFor(user string) *account {
	a := c.accountOf[user]
	switch {
	case a != nil:
	case user == "" || user == auth.DefaultUser:
		a = c.worker.account(login{user: auth.DefaultUser})
	case len(c.opened) < mostUserAccounts:
		a = c.worker.account(login{user: user}) // whose links log in no more than the courier's others
		a.join()
		c.opened, c.accountOf[user] = append(c.opened, a), a
	default:
		a = c.opened[len(c.accountOf)%mostUserAccounts]
		c.accountOf[user] = a
	}
	if a.queues == nil {
		return nil
	}
	return a
}

// Post sends mail home, after all that was posted before. done is called on the courier's thread, with an outcome
// for ReplyAfter. That may take for ever. Mail is owed if it is a saved transaction's.
func (c *Courier) Post(mail pubsub.Mail, owed bool, done func(outcome []byte)) {
	c.do(func(a *account) {
		if a == nil {
			done([]byte("-" + errUnavailable + "\r\n"))
		} else {
			a.post(mail, owed, done)
		}
	})
}

// PostParcel sends a parcel of a partition's mail home, after all that was posted before. done is called on the
// courier's thread, once the homes have saved it.
func (c *Courier) PostParcel(from record.PartitionID, p record.Parcel, fence FenceFor, done func(pubsub.Counts)) {
	c.add(errand{due: host.Never, run: func(a *account) { a.postParcel(from, p, fence, done) }})
}

// Inquire calls done on the courier's thread, with an outcome that is no error, once a partition has posted the mail of
// a receipt or has lost its record.
func (c *Courier) Inquire(p record.PartitionID, receipt []byte, counted pubsub.Publications, done func(outcome []byte)) {
	c.add(errand{due: host.Never, run: func(a *account) { a.queues[p].inquire(receipt, counted, done) }})
}

// Jammed reports whether so much has waited so long for the partition of a slot, that no more should be sent to it.
func (c *Courier) Jammed(slot int) bool {
	a := c.account.Load()
	return a != nil && a.queues[a.settings.PartitionOf(slot)].letters.jammed(a.host)
}

// NewSubscriber returns one whose mailbox posts w.
func (c *Courier) NewSubscriber(w loop.Waker) *Subscriber {
	return &Subscriber{Mailbox: c.worker.office.NewMailbox(w), courier: c}
}

// do keeps a subscriber's errands in order, since they wait for the same account. Its user changes only with an Ask, and
// the one before has been answered by then.
func (s *Subscriber) do(run func(*account)) { s.courier.add(errand{run: run, user: s.user}) }

// Ask begins a change for a courier's subscriber. Its answer comes through the mailbox.
func (s *Subscriber) Ask(what Change) {
	s.user = what.user
	s.do(func(a *account) {
		if a == nil && !what.ends {
			s.Mailbox.Put(&pubsub.Push{Answers: true, HangsUp: true}) // see change.mayRenew
			return
		}
		if a == nil {
			s.Mailbox.Put(&pubsub.Push{Bytes: []byte("-" + errUnavailable + "\r\n"), Answers: true})
			return
		}
		if len(s.topics) == 0 { // a connection may log in anew, and keep its subscriptions
			s.account = a
		}
		s.start(what)
	})
}

// SetLimits gives a courier's subscriber its user's new limits.
func (s *Subscriber) SetLimits(limits *auth.Limits) {
	s.do(func(*account) { s.relimit(limits) })
}

// Close ends the subscriptions of a courier's subscriber.
func (s *Subscriber) Close() { s.do(func(*account) { s.close() }) }
