package session

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

const (
	maxKnownBranches = 256
	maxPrefixes      = 64
	maxPrefixBytes   = 1 << 10
	maxNameBytes     = 128
	maxBlock         = time.Minute
	leastHold        = 500 * time.Millisecond
)

// words reads a command's arguments in order, and keeps the first thing wrong with them.
type words struct {
	rest [][]byte
	why  string
}

func (w *words) fail(why string) {
	if w.why == "" {
		w.why = why
	}
}

func (w *words) more() bool { return len(w.rest) > 0 && w.why == "" }

func (w *words) next() (word []byte) {
	if len(w.rest) == 0 {
		w.fail(command.ErrTextSyntax)
		return nil
	}
	word, w.rest = w.rest[0], w.rest[1:]
	return word
}

func (w *words) number() uint64 {
	n, ok := resp.ParseInt(w.next())
	if !ok || n < 0 {
		w.fail(command.ErrTextNotInteger)
	}
	return uint64(n)
}

func (w *words) wait(option string) time.Duration {
	ms := w.number()
	if ms > uint64(maxBlock.Milliseconds()) {
		w.fail("ERR " + option + " is at most 60000")
	}
	return time.Duration(ms) * time.Millisecond
}

func (w *words) id() record.BranchID {
	id, err := record.ParseBranchID(string(w.next()))
	if err != nil {
		w.fail("ERR an id has 16 hexadecimal digits")
	}
	return id
}

func (w *words) name() string {
	name := w.next()
	if len(name) == 0 || len(name) > maxNameBytes {
		w.fail("ERR a name has 1 to 128 bytes")
	}
	return string(name)
}

// prefix adds the next word to a list of prefixes.
func (w *words) prefix(prefixes [][]byte) [][]byte {
	prefix := w.next()
	if len(prefixes) == maxPrefixes || len(prefix) > maxPrefixBytes {
		w.fail("ERR PREFIX takes at most 64 prefixes of 1 KiB")
	}
	return append(prefixes, bytes.Clone(prefix))
}

// The command's deadline runs from when its pipeline came. Otherwise the waits for several partitions would add up,
// past the 5 s that promise P5 allows.
func (s *session) target(p uint64, w *words) (c *partition.Copy, slot int, done bool) {
	s.op.since = cmp.Or(s.backlogSince, s.request.Now)
	k := s.Keeper()
	switch {
	case w.more():
		w.fail(command.ErrTextSyntax)
	case k == nil && w.why == "":
		return nil, 0, s.awaitMap()
	case k != nil && p >= uint64(k.Copies.Partitions()):
		w.fail(fmt.Sprintf("ERR there is no partition %d: they run from 0 to %d", p, k.Copies.Partitions()-1))
	case k != nil:
		s.checkDatabase(w, k.Env.Settings.DatabaseOf(record.PartitionID(p)))
	}
	if w.why != "" {
		s.out.Error(w.why)
		return nil, 0, true
	}
	slot, _ = k.Env.Settings.SlotsOf(record.PartitionID(p))
	c, done = s.find(slot, false)
	return c, slot, done
}

func (s *session) changesInfo([][]byte) bool {
	m := s.Map()
	if m == nil {
		return s.awaitMap()
	}
	s.out.Map(4)
	s.text("history", m.History.String())
	s.number("partitions", uint64(m.Partitions))
	s.text("cluster", m.Cluster.String())
	s.number("members", membersPartition(m))
	return true
}

func (s *session) text(name, value string) {
	s.out.BulkString(name)
	s.out.BulkString(value)
}

func (s *session) number(name string, n uint64) {
	s.out.BulkString(name)
	s.out.Int(int64(n))
}

// describe writes the four fields that OPEN and LOG share.
func (s *session) describe(d *partition.Description) {
	s.text("history", s.Map().History.String())
	s.number("epoch", uint64(d.Epoch))
	s.number("saved", uint64(d.Saved))
	s.out.BulkString("log")
	s.out.Array(len(d.Branches))
	for _, b := range d.Branches {
		s.out.Array(2)
		s.number(b.ID.String(), uint64(b.Seq))
	}
}

func (s *session) parseOpen(w *words) (q partition.StreamRequest, f *feed) {
	f = new(feed)
	switch word := w.next(); {
	case command.Is(word, "start"):
	case command.Is(word, "now"):
		q.Origin = partition.FromNow
	case command.Is(word, "snapshot"):
		q.Origin = partition.FromSnapshot
	case command.Is(word, "from"):
		history := w.id()
		q.Branch, q.Seq = w.id(), record.Seq(w.number())
		if m := s.Map(); m != nil && uint64(history) != uint64(m.History) {
			w.fail(fmt.Sprintf("WRONGHISTORY the position is from history %s, and this cluster's is %s", history, m.History))
		}
	default:
		w.fail(command.ErrTextSyntax)
	}
	for w.more() {
		switch word := w.next(); {
		case command.Is(word, "known"):
			b := record.Branch{ID: w.id(), Seq: record.Seq(w.number())}
			if n := len(q.Known); n == maxKnownBranches || n > 0 && (b.ID <= q.Known[n-1].ID || b.Seq < q.Known[n-1].Seq) {
				w.fail("ERR KNOWN takes at most 256 branches, oldest first")
			}
			q.Known = append(q.Known, b)
		case command.Is(word, "resync"):
			q.Resync = true
		case command.Is(word, "prefix"):
			f.prefixes = w.prefix(f.prefixes)
		case command.Is(word, "packed"):
			f.packed = true
		case command.Is(word, "accept"):
			f.accepts = f.accepts.With(w.next()) // an op of a later release is never sent, so naming one is harmless
		case command.Is(word, "owner"):
			q.Name, q.Owner = s.consumerName(w), w.number()
		default:
			w.fail(command.ErrTextSyntax)
		}
	}
	if s.checkFilter(w, f.prefixes); q.Name != "" {
		q.Filter = record.NewFilter(f.prefixes, q.Resync)
	}
	return q, f
}

func (s *session) changesOpen(args [][]byte) bool {
	w := &words{rest: args[1:]}
	p := w.number()
	q, f := s.parseOpen(w)
	c, slot, done := s.target(p, w)
	if c == nil {
		return done
	}
	r := s.streams()
	r.passImpasse(c.ID(), &q, f.accepts)
	stream, o, v, err := c.OpenStream(&q, r.ready, &s.request)
	if v.Outcome != partition.Go {
		return s.turnAway(v, c.ID(), slot)
	}
	start := len(s.out.Buf)
	if err != nil {
		s.out.Error(consumerError(err))
		s.holdInTime(&o.Gate, start)
		return true
	}
	s.out.Map(7)
	s.describe(&o.Description)
	s.text("branch", o.Branch.String())
	s.number("seq", uint64(o.Seq))
	s.text("loss", o.Loss.String())
	// The stream is given to the reader only once this reply's gate opens. Otherwise a READ could deliver a rollback
	// that a deposed active had decided.
	s.holdInTime(&o.Gate, start).then = func(given bool) {
		if given {
			r.open(f, c, stream, o)
		} else {
			stream.Close()
		}
	}
	return true
}

func (s *session) changesRead(args [][]byte) bool {
	var block, linger time.Duration
	limit := uint64(defaultBatchBytes)
	w := &words{rest: args[1:]}
	for w.more() {
		switch word := w.next(); {
		case command.Is(word, "block"):
			block = w.wait("BLOCK")
		case command.Is(word, "linger"):
			linger = w.wait("LINGER")
		case command.Is(word, "bytes"):
			if limit = w.number(); limit == 0 || limit > maxBatchBytes {
				w.fail("ERR BYTES is from 1 to 4194304")
			}
		default:
			w.fail(command.ErrTextSyntax)
		}
	}
	if w.why != "" {
		s.out.Error(w.why)
		return true
	}
	if s.unsent() > 0 {
		return false // one batch in flight
	}
	r := s.streams()
	r.until, r.limit, r.linger = s.request.Now.Add(block), int(limit), linger
	r.place.until = 0
	s.op.listens = true
	s.continueWith(s.poll)
	return true
}

func (s *session) changesClose(args [][]byte) bool {
	w := &words{rest: args[1:]}
	if p := w.number(); w.why != "" {
		s.out.Error(w.why)
	} else if s.opening(p) && !s.settled() {
		return false
	} else {
		s.out.Flag(p <= 1<<16-1 && s.streams().close(record.PartitionID(p)))
	}
	return true
}

// opening reports whether an OPEN of partition p is held.
func (s *session) opening(p uint64) bool {
	return slices.ContainsFunc(s.held, func(h heldReply) bool { return h.then != nil && uint64(h.Partition()) == p })
}

// gated runs a step on a partition's active, and holds the reply that it then writes.
func (s *session) gated(p uint64, w *words, do func(*partition.Copy) (partition.Gate, partition.Verdict, error), reply func()) bool {
	c, slot, done := s.target(p, w)
	if c == nil {
		return done
	}
	g, v, err := do(c)
	if v.Outcome != partition.Go {
		return s.turnAway(v, c.ID(), slot)
	}
	start := len(s.out.Buf)
	if err != nil {
		s.out.Error(consumerError(err))
	} else {
		reply()
	}
	s.holdInTime(&g, start)
	return true
}

// holdInTime holds a reply until the deadline that target gave its command. If that is near or past, the reply gets a
// grace of up to leastHold instead, so that a command which ran at the last moment can still be saved.
func (s *session) holdInTime(g *partition.Gate, start int) *heldReply {
	h := s.hold(g, start, g.Wrote())
	h.since = max(s.op.since, min(s.request.Now.Add(leastHold), s.graceEnds).Add(-partition.Deadline))
	return h
}

// renewGrace sets when that grace ends, for all the requests that have just been read. They share one, since CLOSE and
// READ wait for the replies before them, and a grace for each would add up. Once it has run out, the rest of the
// pipeline gets none.
func (s *session) renewGrace(now host.Instant) {
	if s.heard && (s.graceEnds == 0 || now < s.graceEnds) {
		s.graceEnds = max(cmp.Or(s.backlogSince, now).Add(partition.Deadline), now).Add(leastHold)
	}
}

func consumerError(err error) string {
	switch {
	case errors.Is(err, partition.ErrDeposed):
		return "DEPOSED " + err.Error()
	case errors.Is(err, partition.ErrNoSuchPosition):
		return "NOPOSITION " + err.Error()
	case errors.Is(err, partition.ErrMismatch):
		return "MISMATCH " + err.Error()
	}
	return "ERR " + err.Error()
}

func (s *session) describing(d *partition.Description) func(*partition.Copy) (partition.Gate, partition.Verdict, error) {
	return func(c *partition.Copy) (g partition.Gate, v partition.Verdict, _ error) {
		*d, g, v = c.Describe(&s.request)
		return g, v, nil
	}
}

func (s *session) changesLog(args [][]byte) bool {
	w := &words{rest: args[1:]}
	var d partition.Description
	return s.gated(w.number(), w, s.describing(&d), func() {
		s.out.Map(5)
		s.describe(&d)
		s.number("trimmed", uint64(d.Trimmed))
	})
}
