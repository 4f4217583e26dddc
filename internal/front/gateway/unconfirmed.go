package gateway

import (
	"container/list"
	"hash/crc32"
	"sync/atomic"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// Some libraries keep a value under a key, and announce it on a channel of the same name. To await it they send
// SUBSCRIBE and, with no wait for the answer, read the key on another connection. One Redis server runs those two in the
// order of their arrival. Here a subscription needs its channel's home, and those of the connection's earlier ones. If the
// read passed it, the value could come in between, and would never be heard of.
//
// So a read of a key waits for the subscriptions to that name which its user has already sent to this gateway.
// journal/bugs/read-passed-a-subscription.md has the other options.

// unconfirmed lists the subscriptions that have arrived and have no answer yet. It is safe for concurrent use.
type unconfirmed struct {
	// These spare other reads the lock.
	total   atomic.Int32
	buckets [1024]atomic.Int32
	// A subscription may also be unread in its socket. To rule that out takes a poll, which is too slow for every read.
	// So it is for keys that are shaped like one whose read has had to wait.
	anyRaced atomic.Bool
	raced    [4096]atomic.Bool

	mu     rank.Mutex[rank.Leaf]
	serial uint64                  // the last one's
	queues map[userName]*list.List // of serials, oldest first
}

// userName is a channel or key, as one user names it.
type userName struct{ user, name string }

// anyName is listed for a subscriber that has sent more changes than have been read.
const anyName = ""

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

// shape returns the flag that names of one length and start share.
func (u *unconfirmed) shape(name []byte) *atomic.Bool {
	const startBytes = 8
	return &u.raced[crc32.Update(uint32(len(name)), crc32.IEEETable, name[:min(len(name), startBytes)])%uint32(len(u.raced))]
}

// awaitsSubscriptions is mustWait for a read of keys.
func (c *client) awaitsSubscriptions(st *step) bool {
	u := &c.worker.unconfirmed
	if u.total.Load() == 0 && !u.anyRaced.Load() || st.badKeys != "" && st.badKeys != command.ErrTextCrossSlot {
		return false
	}
	for key := range st.spec.Keys(st.args) {
		if u.anyRaced.Load() && u.shape(key).Load() && (c.awaitsPoll() || c.follows([]byte(anyName), &c.behind.lastRun)) {
			return c.waitsInTime()
		}
		if c.follows(key, &c.behind.last) {
			u.shape(key).Store(true)
			u.anyRaced.Store(true)
			return c.waitsInTime()
		}
	}
	return false
}

// follows reports whether a name is listed with a serial up to a bound, which it sets the first time.
func (c *client) follows(name []byte, bound *uint64) bool {
	serial, last := c.worker.unconfirmed.oldest(c.account.user, name)
	if serial != 0 && *bound == 0 {
		*bound = last
	}
	return serial != 0 && serial <= *bound
}

// behind is what a client's next command has to wait for. Whatever comes later cannot add to that.
type behind struct {
	poll *poll // or nil
	// The serials of a subscription and of a listing of anyName, or 0.
	last, lastRun uint64
}

// poll has each worker act on all the input that reached it before a client's.
type poll struct {
	heardAt host.Instant // the client's
	left    atomic.Int32
}

// awaitsPoll starts one unless the last covers the next command, and reports whether it is still under way.
func (c *client) awaitsPoll() bool {
	if c.behind.poll == nil {
		if c.lastPoll == nil || c.lastPoll.heardAt != c.HeardAt {
			c.lastPoll = c.startPoll()
		}
		c.behind.poll = c.lastPoll
	}
	return c.behind.poll.left.Load() > 0
}

func (c *client) startPoll() *poll {
	p := &poll{heardAt: c.HeardAt}
	p.left.Store(int32(len(c.worker.workers)))
	done := func() {
		if p.left.Add(-1) == 0 {
			c.task.Post()
		}
	}
	for _, w := range c.worker.workers {
		// The first round may have looked at its sockets already. The second looks, and acts at its end.
		w.Do(func() { w.Do(func() { w.Do(done) }) })
	}
	return p
}
