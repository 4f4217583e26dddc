package changes

import (
	"cmp"
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"example.com/baton/client"
)

// readBytes is the size of the batches to ask each of so many nodes for. They share one budget, so
// a consumer that is behind holds little more of a large cluster than of a small one. The most is twice
// the default: on a busy machine a consumer spends less time on bytes than on the wake-ups between them.
func readBytes(nodes, readAhead int) int {
	const least, most = 32 << 10, 2 << 20
	budget := cmp.Or(readAhead, 32<<20) / 2 // a link holds two batches
	return min(max(budget/max(nodes, 1), least), most)
}

// asideBytes keeps the batches of standbys small, since the owned partitions' events wait while the caller works through them.
const asideBytes = 256 << 10

// readBlock is how long each of so many nodes may hold an empty READ, and so how often a healthy one
// speaks. At rest they send 2,000 replies a second between them at most.
func readBlock(nodes int) time.Duration {
	return max(50*time.Millisecond, time.Duration(nodes)*time.Second/2000)
}

// linger is the least time between the replies of each of so many nodes, to a consumer that is keeping up.
// They send 5,000 a second between them at most, where a thousand would otherwise send a packet for each change.
func linger(nodes int) time.Duration { return time.Duration(nodes) * time.Second / 5000 }

// A link is a pipelined connection that carries a node's requests and streams. One goroutine
// writes and another reads, so nobody else ever waits for the node. It is not redialled: the router
// makes a new one. The router's mutex guards it.
type link struct {
	linkKey
	router *router
	hangUp context.CancelFunc
	wake   chan struct{} // tells the writer that out has grown

	out      []byte
	due      []dueReply       // in the order sent
	requests requests         // whose present attempt is here
	streams  map[int]*request // the open ones, by partition
	// asking lasts from a READ until its reply starts. The reply is then decoded, and counts in the router's queued
	// until Poll has taken its events. That is the back pressure.
	asking    bool
	decoding  int
	roundTrip time.Duration
	// heard is when the node last sent a byte or began to owe a reply, as time since started.
	heard atomic.Int64
}

type linkKey struct {
	addr          string
	aside, prompt bool // see request
	lane          int  // see Config.Connections
}

// A dueReply says what to do with a reply. The zero value discards it.
type dueReply struct {
	block   time.Duration // of a READ
	request *request
	attempt int
	login   bool // it is to an AUTH
}

func (d dueReply) read() bool { return d.block > 0 }

var started = time.Now()

func (l *link) hear() { l.heard.Store(int64(time.Since(started))) }

// silence returns how long the node has owed a reply without sending any of it.
func (l *link) silence(now time.Time) time.Duration {
	if len(l.due) == 0 {
		return 0
	}
	return now.Sub(started) - time.Duration(l.heard.Load())
}

// overdue reports whether the node might be frozen. It may as well have parked a command.
func (l *link) overdue(now time.Time) bool {
	return len(l.due) > 0 && l.silence(now) > lateAfter+2*l.roundTrip+l.due[0].block
}

func (l *link) send(due dueReply, args ...string) {
	if len(l.due) == 0 {
		l.hear()
	}
	l.due = append(l.due, due)
	l.out = client.AppendCommand(l.out, args...)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// readMore asks for events, so that the node builds one batch while the last is decoded.
func (l *link) readMore() {
	if !l.asking && l.decoding+l.router.queued[l.linkKey] < 2 && len(l.streams) > 0 {
		l.asking = true
		nodes := l.router.width
		size := readBytes(nodes, l.router.cfg.ReadAheadBytes)
		if l.aside {
			size = min(size, asideBytes)
		}
		l.send(dueReply{block: readBlock(nodes)}, "CHANGES.READ",
			"BLOCK", milliseconds(readBlock(nodes)), "BYTES", strconv.Itoa(size), "LINGER", milliseconds(linger(nodes)))
	}
}

func milliseconds(d time.Duration) string { return strconv.FormatInt(d.Milliseconds(), 10) }

func decimal(n uint64) string { return strconv.FormatUint(n, 10) }

// lane scatters the partitions among a node's links. A remainder alone would not, since they may be dealt to the nodes in turn.
func (r *router) lane(partition int) int {
	const golden = 0x9E3779B9
	return int(uint32(partition)*golden>>16) % max(1, r.cfg.Connections)
}

// linkTo returns a link to a node, and starts one if there is none.
func (r *router) linkTo(key linkKey) *link {
	if r.links[key] == nil {
		r.links[key] = r.newLink(key)
		if !key.prompt {
			r.width = max(r.width, len(r.links))
		}
	}
	return r.links[key]
}

func (r *router) newLink(key linkKey) *link {
	ctx, hangUp := context.WithCancel(r.ctx)
	l := &link{
		linkKey: key, router: r, hangUp: hangUp,
		wake: make(chan struct{}, 1), requests: requests{}, streams: map[int]*request{},
	}
	r.workers.Go(func() {
		err := r.serve(ctx, l)
		r.locked(func() { r.lose(l, err) })
	})
	return l
}

func (r *router) serve(ctx context.Context, l *link) error {
	c, err := r.cfg.dial(ctx, l.addr)
	if err != nil {
		return err
	}
	defer c.Close()
	context.AfterFunc(ctx, func() { c.Close() })
	if err := r.identify(ctx, c, l.addr); err != nil {
		return err
	}
	l.hear()
	r.locked(func() { l.roundTrip = c.RoundTrip })
	r.workers.Go(func() { r.write(ctx, l, c) })
	for d := (&decoder{Reader: client.NewReader(heardReader{c, l}, l.addr)}); ; {
		if err := r.receive(l, d); err != nil {
			return err
		}
	}
}

func (r *router) write(ctx context.Context, l *link, c *client.Conn) {
	defer c.Close()
	var out []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
		r.locked(func() { out, l.out = l.out, out[:0] })
		if _, err := c.Write(out); err != nil {
			return
		}
	}
}

// receive decodes one reply outside the mutex, then acts on it.
func (r *router) receive(l *link, d *decoder) error {
	refused := d.Refusal() // also waits for the reply to start
	if d.Err() != nil {
		return d.Err()
	}
	var due []dueReply
	r.locked(func() {
		if due = l.due; len(due) > 0 && due[0].read() {
			l.asking, l.decoding = false, l.decoding+1
			l.readMore()
		}
	})
	if len(due) == 0 {
		if refused != nil {
			return refused
		}
		return malformed("%s spoke unasked", l.addr)
	}

	var events []Event
	var reply any
	switch {
	case refused != nil && due[0].read():
		return refused
	case refused != nil:
	case due[0].read():
		events = d.events()
	default:
		reply = d.Value()
	}
	if d.Err() != nil {
		return d.Err()
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	l.due = l.due[1:]
	r.pin.Heard()
	switch q := due[0].request; {
	case r.err != nil:
	case due[0].login:
		r.loginRefused = r.loginRefused || refused != nil
	case due[0].read():
		if len(events) > 0 {
			delete(r.silences, l.addr)
		}
		r.deliver(l, events)
		l.decoding--
		l.readMore()
	case q != nil && q.link == l && q.attempt == due[0].attempt:
		r.answer(q, reply, refused)
	}
	return nil
}

// heardReader counts part of a long reply as a sign of life.
type heardReader struct {
	conn *client.Conn
	link *link
}

func (h heardReader) Read(p []byte) (int, error) {
	n, err := h.conn.Read(p)
	h.link.hear()
	return n, err
}
