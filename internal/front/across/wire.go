package across

import (
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

const (
	// An answer may take seconds, if it waits for a loan. So a wire that is owed one and hears nothing sends a ping after
	// pingTime, and has failed if it still hears nothing within its patience. That doubles while it keeps happening.
	pingTime                 = 50 * time.Millisecond
	leastPatience            = 300 * time.Millisecond
	mostPatience             = 16 * leastPatience
	patienceMemory, redialIn = 10 * time.Second, 20 * time.Millisecond
	// partBytes keeps a message's parts within what one argument may hold.
	partBytes = 8 << 20
)

var errSilent = errors.New("it does not answer")

// wire is an office's connection to another node, on which it sends messages and gets their answers.
type wire struct {
	office *Office
	node   partmap.NodeID
	task   *loop.Task

	socket  *loop.Socket // nil while it is down
	dialing bool
	// broken says that it has failed, and has had no answer since.
	broken   bool
	failedAt host.Instant

	out     []byte
	written int
	calls   map[uint64]call

	patience   time.Duration
	quietSince host.Instant
	pinged     bool
}

type call struct {
	partition record.PartitionID
	active    partmap.Member // that it is meant for; zero for a ping
	answer    Answerer
}

func newWire(o *Office, node partmap.NodeID) *wire {
	w := &wire{office: o, node: node, calls: map[uint64]call{}}
	w.task = o.worker.NewTask(w.run)
	return w
}

// send leaves the writing to the next round, so that the messages of this one go together.
func (w *wire) send(p record.PartitionID, active partmap.Member, message []byte, answer Answerer) {
	if len(w.calls) == 0 {
		w.quietSince, w.pinged = w.office.env.Host.Now(), false
	}
	h := once.Header{Verb: once.Loan, Tag: w.office.nextTag(), Partition: int(p)}
	out := resp.Writer{Buf: h.Append(w.out, (len(message)+partBytes-1)/partBytes)}
	for part := range slices.Chunk(message, partBytes) {
		out.Bulk(part)
	}
	w.out, w.calls[h.Tag] = out.Buf, call{p, active, answer}
	w.task.Post()
}

func (w *wire) ping() { w.send(0, partmap.Member{}, []byte{byte(ping)}, func(once.Status, []byte) {}) }

// dial has a broken wire try its node again.
func (w *wire) dial() {
	if len(w.calls) == 0 {
		w.ping()
	}
}

func (w *wire) run() {
	now := w.office.env.Host.Now()
	var err error
	if w.socket != nil {
		err = errors.Join(w.read(now), w.write(now))
	} else if len(w.calls) > 0 && !w.dialing {
		w.connect(now)
	}
	if err == nil && len(w.calls) > 0 {
		err = w.watch(now)
	}
	if err != nil {
		w.fail(err)
	}
}

func (w *wire) connect(now host.Instant) {
	env := w.office.env
	if due := w.failedAt.Add(redialIn); w.broken && now < due {
		w.task.RunBy(due)
		return
	}
	n := env.Map().Node(w.node)
	if n == nil {
		w.fail(errSilent)
		return
	}
	w.dialing = true
	env.Host.Go(func() {
		conn, err := env.DialPeer(n)
		w.office.worker.Do(func() {
			if w.dialing = false; err == nil {
				w.socket, err = w.task.Attach(conn)
			}
			if err != nil {
				w.fail(err)
			}
		})
	})
}

func (w *wire) read(now host.Instant) error {
	got, err := w.socket.Fill()
	if got {
		w.quietSince, w.pinged, w.broken = now, false, false
	}
	for {
		var a once.Answer
		n, bad := a.Cut(w.socket.Input())
		if n == 0 {
			return errors.Join(err, bad)
		}
		if c, wanted := w.calls[a.Tag]; wanted {
			delete(w.calls, a.Tag)
			c.answer(a.Status, a.Bytes)
		}
		w.socket.Take(n)
	}
}

func (w *wire) write(now host.Instant) error {
	wasBehind := w.written > 0
	n, err := w.socket.Write(w.out[w.written:])
	if n > 0 && wasBehind { // the node is reading a long message
		w.quietSince = now
	}
	if w.written += n; w.written == len(w.out) {
		if w.out, w.written = w.out[:0], 0; cap(w.out) > 1<<20 {
			w.out = nil
		}
	}
	return err
}

func (w *wire) watch(now host.Instant) error {
	if now.Sub(w.failedAt) > patienceMemory || w.patience == 0 {
		w.patience = leastPatience
	}
	due := w.quietSince.Add(pingTime)
	if w.pinged {
		due = w.quietSince.Add(w.patience)
	}
	switch {
	case now < due:
		w.task.RunBy(due)
	case w.pinged:
		w.patience = min(2*w.patience, mostPatience)
		return errSilent
	default:
		w.ping()
		w.quietSince, w.pinged = now, true
	}
	return nil
}

func (w *wire) fail(why error) {
	env := w.office.env
	if w.socket != nil {
		w.socket.Close()
	}
	if !w.broken && len(w.calls) > 0 {
		env.Log.Warn("no link to a node, for transactions", "node", w.node, "error", why)
	}
	w.broken = w.broken || len(w.calls) > 0 // one that was idle may have been closed for that
	w.socket, w.out, w.written, w.failedAt = nil, nil, 0, env.Host.Now()
	w.abandon(func(call) bool { return true })
}

func (w *wire) followMap(m *partmap.Map) {
	w.abandon(func(c call) bool { return c.active.Node != 0 && m.Entries[c.partition].Active != c.active })
	if n := m.Node(w.node); (n == nil || n.Down) && w.socket != nil {
		w.fail(errSilent)
	}
}

// abandon answers some calls with Retry. Their answerers may send more.
func (w *wire) abandon(goes func(call) bool) {
	for _, tag := range slices.Sorted(maps.Keys(w.calls)) {
		if c := w.calls[tag]; goes(c) {
			delete(w.calls, tag)
			c.answer(once.Retry, nil)
		}
	}
}
