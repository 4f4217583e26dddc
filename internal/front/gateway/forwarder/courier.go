package forwarder

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/client"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/gateway/topics"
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
	worker *client.Worker
	task   *loop.Task

	mu      rank.Mutex[rank.Leaf]
	errands []errand

	waiting []errand                      // for the first map
	account atomic.Pointer[queue.Account] // once it has that

	// accountOf has that of each user who has subscribed, and opened those of them that are not the default user's.
	accountOf map[string]*queue.Account
	opened    []*queue.Account
}

// errand is work for the courier's thread. It is given nil if there is no map by its time.
type errand struct {
	run  func(*queue.Account)
	user string       // whose subscriber it is for, or ""
	due  host.Instant // 0 stands for a timeout after it is first seen
}

// StartCourier returns one that learns the map from the node at addr. h must dial connections that need no login.
func StartCourier(h host.Host, addr string, timeout time.Duration) (*Courier, error) {
	g := client.NewHall(base.NewProcess(h, base.Config{Nodes: []string{addr}, Timeout: timeout}, true), new(script.Cache), 0)
	if err := g.StartWorkers(); err != nil {
		return nil, err
	}
	c := &Courier{worker: g.Workers[0], accountOf: map[string]*queue.Account{}}
	c.task = c.worker.NewTask(c.run)
	return c, nil
}

// Stop ends its thread.
func (c *Courier) Stop() { c.worker.Stop() }

func (c *Courier) do(run func(*queue.Account)) { c.add(errand{run: run}) }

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
			e.due = w.Now.Add(w.Config.Timeout)
		}
	}
	c.account.Store(c.accountFor(""))
	c.waiting = slices.DeleteFunc(c.waiting, func(e errand) bool {
		a := c.accountFor(e.user)
		if a == nil && w.Now < e.due {
			return false
		}
		e.run(a)
		return true
	})
	if len(c.waiting) > 0 {
		c.task.RunBy(w.Now.Add(time.Millisecond))
	}
}

// mostUserAccounts bounds a courier's links, since each account has one to every node that it listens to.
const mostUserAccounts = 16

// accountFor returns nil until the account has a map. Each user's subscribers have one of their own, and so a listener, as
// on a gateway. One user's patterns then keep no other's messages waiting (topics/matching.go). Further users share them in turn.
func (c *Courier) accountFor(user string) *queue.Account {
	a := c.accountOf[user]
	switch {
	case a != nil:
	case user == "" || user == auth.DefaultUser:
		a = c.worker.Account(link.Login{User: auth.DefaultUser})
	case len(c.opened) < mostUserAccounts:
		a = c.worker.Account(link.Login{User: user}) // whose links log in no more than the courier's others
		a.Nodes.Join()
		c.opened, c.accountOf[user] = append(c.opened, a), a
	default:
		a = c.opened[len(c.accountOf)%mostUserAccounts]
		c.accountOf[user] = a
	}
	if a.Queues == nil {
		return nil
	}
	return a
}

// Post sends mail home, after all that was posted before. done is called on the courier's thread, with an outcome
// for ReplyAfter. That may take for ever. Mail is owed if it is a saved transaction's.
func (c *Courier) Post(mail pubsub.Mail, owed bool, done func(outcome []byte)) {
	c.do(func(a *queue.Account) {
		if a == nil {
			done([]byte("-" + errtext.Unavailable + "\r\n"))
		} else {
			a.Post(mail, owed, done)
		}
	})
}

// PostParcel sends a parcel of a partition's mail home, after all that was posted before. done is called on the
// courier's thread, once the homes have saved it.
func (c *Courier) PostParcel(from record.PartitionID, p record.Parcel, fence queue.FenceFor, done func(pubsub.Counts)) {
	c.add(errand{due: host.Never, run: func(a *queue.Account) { a.PostParcel(from, p, fence, done) }})
}

// Inquire calls done on the courier's thread, with an outcome that is no error, once a partition has posted the mail of
// a receipt or has lost its record.
func (c *Courier) Inquire(p record.PartitionID, receipt []byte, counted pubsub.Publications, done func(outcome []byte)) {
	c.add(errand{due: host.Never, run: func(a *queue.Account) { a.Queues[p].Inquire(receipt, counted, done) }})
}

// Jammed reports whether so much has waited so long for the partition of a slot, that no more should be sent to it.
func (c *Courier) Jammed(slot int) bool {
	a := c.account.Load()
	return a != nil && a.Queues[a.Nodes.Settings.PartitionOf(slot)].Letters.Jammed(a.Host)
}

// Subscriber is the subscriptions of one of the node's own connections.
type Subscriber struct {
	Mailbox *pubsub.Mailbox
	courier *Courier
	user    string             // of its last Ask. It belongs to the connection's thread.
	inner   *topics.Subscriber // which belongs to the courier's thread
}

// NewSubscriber returns one whose mailbox posts w.
func (c *Courier) NewSubscriber(w loop.Waker) *Subscriber {
	box := c.worker.Hall.Office.NewMailbox(w)
	return &Subscriber{Mailbox: box, courier: c, inner: &topics.Subscriber{Mailbox: box}}
}

// do keeps a subscriber's errands in order, since they wait for the same account. Its user changes only with an Ask, and
// the one before has been answered by then.
func (s *Subscriber) do(run func(*queue.Account)) { s.courier.add(errand{run: run, user: s.user}) }

// Ask begins a change for a courier's subscriber. Its answer comes through the mailbox.
func (s *Subscriber) Ask(what topics.Change) {
	s.user = what.User
	s.do(func(a *queue.Account) {
		if a == nil && !what.Ends {
			s.Mailbox.Put(&pubsub.Push{Answers: true, HangsUp: true}) // see change.mayRenew
			return
		}
		if a == nil {
			s.Mailbox.Put(&pubsub.Push{Bytes: []byte("-" + errtext.Unavailable + "\r\n"), Answers: true})
			return
		}
		if len(s.inner.Topics) == 0 { // a connection may log in anew, and keep its subscriptions
			s.inner.Nodes = &a.Nodes
		}
		s.inner.Start(what, a.Now.Add(a.Nodes.Timeout))
	})
}

// SetLimits gives a courier's subscriber its user's new limits.
func (s *Subscriber) SetLimits(limits *auth.Limits) {
	s.do(func(*queue.Account) { s.inner.Relimit(limits) })
}

// Close ends the subscriptions of a courier's subscriber.
func (s *Subscriber) Close() { s.do(func(*queue.Account) { s.inner.Close() }) }
