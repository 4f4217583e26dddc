package gateway

import (
	"container/list"
	"sync/atomic"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
)

// Some libraries keep a value under a key, and announce it on a channel of the same name. To await it they send
// SUBSCRIBE and, with no wait for the answer, read the key on another connection. One Redis server runs those two in the
// order of their arrival. Here a subscription needs its channel's home, and those of the connection's earlier ones. If the
// read passed it, the value could come in between, and would never be heard of.
//
// So a read of a key waits for the subscriptions to that name which its user has already sent to this gateway.
// One of those may still be unread in its socket, so every read first waits for a poll.
// journal/bugs/read-passed-a-subscription.md has the other options.

// unconfirmed lists the subscriptions that have arrived and have no answer yet. It is safe for concurrent use.
type unconfirmed struct {
	// These spare other reads the lock.
	total   atomic.Int32
	buckets [1024]atomic.Int32

	mu     rank.Mutex[rank.Leaf]
	serial uint64                  // the last one's
	queues map[userName]*list.List // of serials, oldest first
}

// userName is a channel or key, as one user names it.
type userName struct{ user, name string }

// listed is an entry of unconfirmed.
type listed struct {
	userName
	element *list.Element
}

func (u *unconfirmed) bucket(name []byte) *atomic.Int32 {
	return &u.buckets[resp.Slot(name)%len(u.buckets)]
}

func (u *unconfirmed) add(n userName) listed {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.queues == nil {
		u.queues = map[userName]*list.List{}
	}
	if u.queues[n] == nil {
		u.queues[n] = list.New()
	}
	u.serial++
	u.total.Add(1)
	u.bucket([]byte(n.name)).Add(1)
	return listed{n, u.queues[n].PushBack(u.serial)}
}

func (u *unconfirmed) remove(l listed) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.total.Add(-1)
	u.bucket([]byte(l.name)).Add(-1)
	q := u.queues[l.userName]
	if q.Remove(l.element); q.Len() == 0 {
		delete(u.queues, l.userName)
	}
}

// oldest returns the serial of the first subscription to a name, or 0 if there is none, and the last serial of all.
func (u *unconfirmed) oldest(user string, name []byte) (serial, last uint64) {
	if u.bucket(name).Load() == 0 {
		return 0, 0
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if q := u.queues[userName{user, string(name)}]; q != nil {
		serial = q.Front().Value.(uint64)
	}
	return serial, u.serial
}

// awaitsSubscriptions is mustWait for a read of keys.
func (c *client) awaitsSubscriptions(st *step) bool {
	if c.worker.inNode || st.badKeys != "" && st.badKeys != command.ErrTextCrossSlot { // a node forwards no subscription
		return false
	}
	if c.awaitsPoll(len(st.text)) {
		return true
	}
	if c.worker.unconfirmed.total.Load() == 0 {
		return false
	}
	for key := range st.spec.Keys(st.args) {
		if c.follows(key) {
			return c.waitsInTime()
		}
	}
	return false
}

// follows reports whether the next command is behind a subscription to a name. Later ones cannot add to its wait.
func (c *client) follows(name []byte) bool {
	serial, last := c.worker.unconfirmed.oldest(c.account.user, name)
	if serial != 0 && c.behind.last == 0 {
		c.behind.last = last
	}
	return serial != 0 && serial <= c.behind.last
}

// behind is the serial of the last subscription that a client's next command may have to wait for, or 0.
type behind struct{ last uint64 }

// poll has each worker act on all the input that has reached it. The reads that a worker finds in one round share one.
type poll struct {
	left    atomic.Int32 // workers
	waiting []*loop.Task
	began   host.Instant
}

// awaitsPoll reports whether the next command, of so many bytes, has yet to see the end of one that began after it came.
func (c *client) awaitsPoll(bytes int) bool {
	w := c.worker
	if at := c.Socket.Offset(); at+int64(bytes) > c.polledTo {
		if w.nextPoll == nil {
			w.nextPoll = &poll{began: w.now}
			w.nextPoll.left.Store(int32(len(w.workers)))
		}
		c.poll, c.polledTo = w.nextPoll, at+int64(c.Socket.Buffered())
		c.poll.waiting = append(c.poll.waiting, c.task)
	}
	if c.poll == nil {
		return false
	}
	if due := c.poll.began.Add(w.cfg.Timeout); c.poll.left.Load() > 0 && w.now < due { // a worker may hang
		c.task.RunBy(due)
		return true
	}
	if c.timedOutAt == c.poll.began { // a poll must not begin a new hold
		c.timedOutAt = w.now
	}
	c.poll = nil
	return false
}

// startPoll ends a round.
func (w *worker) startPoll() {
	p := w.nextPoll
	if w.nextPoll = nil; p == nil {
		return
	}
	done := func() {
		if p.left.Add(-1) == 0 {
			for _, task := range p.waiting {
				task.Post()
			}
		}
	}
	for _, other := range w.workers {
		other.AfterInput(done)
	}
}
