package pubsub

import (
	"cmp"
	"slices"
	"sync/atomic"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
)

const (
	// A mailbox is full at maxBacklogBytes, which is Redis's limit, or at smallBytes if its office is.
	maxBacklogBytes, maxOfficeBytes, smallBytes = 32 << 20, 256 << 20, 32 << 10
	// pushBytes is about what a push takes besides its bytes.
	pushBytes = 64
)

// Office counts the memory in the mailboxes of a process. A push is counted once, however many hold it.
type Office struct {
	// Limit, unless it is 0, makes the office full sooner.
	Limit int64
	bytes atomic.Int64
}

// Bytes is the memory of the pushes that are waiting.
func (o *Office) Bytes() int64 { return o.bytes.Load() }

func (o *Office) full() bool { return o.Bytes() > min(cmp.Or(o.Limit, maxOfficeBytes), maxOfficeBytes) }

// Push is bytes for some connections. They never change once it is in a mailbox.
type Push struct {
	Bytes []byte
	// Answers says that it ends the connection's command, and Subscribed that there are then subscriptions.
	Answers, Subscribed bool
	// HangsUp says that the connection is to be closed in place of an answer.
	HangsUp bool
	holders atomic.Int32
}

func (p *Push) size() int { return pushBytes + len(p.Bytes) }

func (o *Office) hold(p *Push, by int32) {
	if holders := p.holders.Add(by); holders == max(by, 0) {
		o.bytes.Add(int64(int(by) * p.size()))
	}
}

// Mailbox holds the pushes that one connection has yet to take. Any thread may put, and the connection's takes.
// Whoever puts never waits, so a slow connection holds up no other.
type Mailbox struct {
	office *Office
	waker  loop.Waker
	bytes  atomic.Int64

	mu     rank.Mutex[rank.Leaf]
	pushes []*Push
	parked []*Push // that follow the next answer
	closed bool

	taken []*Push // the oldest, which have left pushes
	next  int
}

// NewMailbox returns an empty one, which posts w when there is something to take.
func (o *Office) NewMailbox(w loop.Waker) *Mailbox { return &Mailbox{office: o, waker: w} }

// Full reports whether the connection is too far behind to be given another message.
func (b *Mailbox) Full() bool {
	bytes := b.bytes.Load()
	return bytes > maxBacklogBytes || bytes > smallBytes && b.office.full()
}

// Empty reports whether the connection has taken every push.
func (b *Mailbox) Empty() bool { return b.bytes.Load() == 0 }

// Put adds a push, unless the mailbox is closed.
func (b *Mailbox) Put(p *Push) {
	b.mu.Lock()
	first := len(b.pushes) == 0
	b.add(&b.pushes, p)
	if p.Answers {
		b.pushes, b.parked = append(b.pushes, b.parked...), nil
	}
	b.mu.Unlock()
	if first {
		b.waker.Post()
	}
}

// Park is Put for a push that must come after the next answer.
func (b *Mailbox) Park(p *Push) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(&b.parked, p)
}

// Unpark takes back some of the parked pushes, which are given in the order of their parking.
func (b *Mailbox) Unpark(pushes []*Push) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.parked = slices.DeleteFunc(b.parked, func(p *Push) bool {
		if len(pushes) == 0 || p != pushes[0] {
			return false
		}
		pushes = pushes[1:]
		b.office.hold(p, -1)
		b.bytes.Add(int64(-p.size()))
		return true
	})
}

func (b *Mailbox) add(to *[]*Push, p *Push) {
	if !b.closed {
		b.office.hold(p, 1)
		b.bytes.Add(int64(p.size()))
		*to = append(*to, p)
	}
}

// Break tells the connection that it has missed a message, and so must be closed.
func (b *Mailbox) Break() {
	b.mu.Lock()
	b.closed = true
	b.mu.Unlock()
	b.waker.Post()
}

// Close drops the pushes. It is for the connection's thread.
func (b *Mailbox) Close() {
	b.mu.Lock()
	left := slices.Concat(b.taken[b.next:], b.pushes, b.parked)
	b.pushes, b.parked, b.taken = nil, nil, nil
	b.next, b.closed = 0, true
	b.mu.Unlock()
	for _, p := range left {
		b.office.hold(p, -1)
	}
}

// Taking is what Take found.
type Taking struct {
	Answer *Push // if one was taken
	// More says that pushes may be left, and Starved that the next was refused its memory.
	More, Starved, Broken bool
}

// Take appends pushes to out while fewer than smallBytes of it are unsent. Before one that is larger, it asks mayGrow.
func (b *Mailbox) Take(out *[]byte, unsent int, mayGrow func(bytes int) bool) (t Taking) {
	b.mu.Lock()
	if t.Broken = b.closed; b.next == len(b.taken) {
		b.taken, b.pushes, b.next = b.pushes, b.taken[:0], 0
	}
	t.More = len(b.pushes) > 0
	b.mu.Unlock()
	for ; b.next < len(b.taken) && unsent < smallBytes; b.next++ {
		p := b.taken[b.next]
		if t.Starved = len(p.Bytes) > max(smallBytes, cap(*out)-len(*out)) && !mayGrow(len(p.Bytes)); t.Starved {
			break
		}
		if *out, unsent, b.taken[b.next] = host.AppendLong(*out, p.Bytes), unsent+len(p.Bytes), nil; p.Answers {
			t.Answer = p
		}
		b.bytes.Add(int64(-p.size()))
		b.office.hold(p, -1)
	}
	t.More = t.More || b.next < len(b.taken)
	return t
}
