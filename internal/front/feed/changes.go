package feed

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/replica/names"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

const (
	maxKnownBranches = 256
	maxPrefixes      = 64
	maxPrefixBytes   = 1 << 10
	maxNameBytes     = 128
	maxBlock         = time.Minute
)

func readWait(w *exec.Words, option string) time.Duration {
	ms := w.Number()
	if ms > uint64(maxBlock.Milliseconds()) {
		w.Fail("ERR " + option + " is at most 60000")
	}
	return time.Duration(ms) * time.Millisecond
}

func readName(w *exec.Words) string {
	name := w.Next()
	if len(name) == 0 || len(name) > maxNameBytes {
		w.Fail("ERR a name has 1 to 128 bytes")
	}
	return string(name)
}

// readPrefix adds the next word to a list of prefixes.
func readPrefix(w *exec.Words, prefixes [][]byte) [][]byte {
	prefix := w.Next()
	if len(prefixes) == maxPrefixes || len(prefix) > maxPrefixBytes {
		w.Fail("ERR PREFIX takes at most 64 prefixes of 1 KiB")
	}
	return append(prefixes, bytes.Clone(prefix))
}

func (s *Streams) changesInfo([][]byte) bool {
	m := s.x.Env.Map()
	if m == nil || s.x.Request.NowMs == 0 { // the token needs the clock, which comes a moment after the map
		return s.conn.AwaitMap()
	}
	s.x.Out.Map(5 + command.ReignFields(m))
	s.text("history", m.History.String())
	s.number("partitions", uint64(m.Partitions))
	s.text("cluster", m.Cluster.String())
	s.number("members", membersPartition(m))
	s.number("token", names.TokenAt(s.x.Request.NowMs))
	command.WriteReign(&s.x.Out, m)
	return true
}

func (s *Streams) text(name, value string) {
	s.x.Out.BulkString(name)
	s.x.Out.BulkString(value)
}

func (s *Streams) number(name string, n uint64) {
	s.x.Out.BulkString(name)
	s.x.Out.Int(int64(n))
}

// describe writes the four fields that OPEN and LOG share.
func (s *Streams) describe(d *partition.Description) {
	s.text("history", s.x.Env.Map().History.String())
	s.number("epoch", uint64(d.Epoch))
	s.number("saved", uint64(d.Saved))
	s.x.Out.BulkString("log")
	s.x.Out.Array(len(d.Branches))
	for _, b := range d.Branches {
		s.x.Out.Array(2)
		s.number(b.ID.String(), uint64(b.Seq))
	}
}

func (s *Streams) parseOpen(w *exec.Words) (q partition.StreamRequest, f *feed) {
	f = new(feed)
	switch word := w.Next(); {
	case command.Is(word, "start"):
	case command.Is(word, "now"):
		q.Origin = partition.FromNow
	case command.Is(word, "snapshot"):
		q.Origin = partition.FromSnapshot
	case command.Is(word, "from"):
		history := w.Branch()
		q.Branch, q.Seq = w.Branch(), record.Seq(w.Number())
		if m := s.x.Env.Map(); m != nil && uint64(history) != uint64(m.History) {
			w.Fail(fmt.Sprintf("WRONGHISTORY the position is from history %s, and this cluster's is %s", history, m.History))
		}
	default:
		w.Fail(command.ErrTextSyntax)
	}
	for w.More() {
		switch word := w.Next(); {
		case command.Is(word, "known"):
			b := record.Branch{ID: w.Branch(), Seq: record.Seq(w.Number())}
			if n := len(q.Known); n == maxKnownBranches || n > 0 && (b.ID <= q.Known[n-1].ID || b.Seq < q.Known[n-1].Seq) {
				w.Fail("ERR KNOWN takes at most 256 branches, oldest first")
			}
			q.Known = append(q.Known, b)
		case command.Is(word, "continue"):
			f.from = breakPoint{epoch: w.Number(), seq: w.Number(), parts: w.Number()}
		case command.Is(word, "resync"):
			q.Resync = true
		case command.Is(word, "prefix"):
			f.prefixes = readPrefix(w, f.prefixes)
		case command.Is(word, "packed"):
			f.packed = true
		case command.Is(word, "accept"):
			name := w.Next()
			f.acceptsParts = f.acceptsParts || command.Is(name, acceptsParts)
			f.renamesIn = f.renamesIn || command.Is(name, "rename-in")
			f.accepts = f.accepts.With(name) // an op of a later release is never sent, so naming one is harmless
		case command.Is(word, "owner"):
			q.Name, q.Owner = s.consumerName(w), w.Number()
		case command.Is(word, "member"):
			q.Member = readName(w)
		case command.Is(word, "starved"):
			q.Starved = true
		default:
			w.Fail(command.ErrTextSyntax)
		}
	}
	if s.checkFilter(w, f.prefixes); q.Name != "" {
		q.Filter = record.NewFilter(f.prefixes, q.Resync)
	}
	return q, f
}

func (s *Streams) changesOpen(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	p := w.Number()
	q, f := s.parseOpen(w)
	c, slot, done := s.conn.Target(p, w)
	if c == nil {
		return done
	}
	r := s.startReader()
	if why := r.passForeignKey(c, &q, f, &s.x.Request); why != "" {
		s.x.Out.Error(why)
		return true
	}
	r.passImpasse(c.ID(), &q, f)
	stream, o, v, err := c.OpenStream(&q, r.ready, &s.x.Request)
	if v.Outcome != partition.Go {
		return s.conn.TurnAway(v, c.ID(), slot)
	}
	start := len(s.x.Out.Buf)
	if err != nil {
		s.x.Out.Error(consumerError(err))
		s.conn.HoldInTime(&o.Gate, start)
		return true
	}
	if r.continues(f, c.ID(), o) {
		s.x.Out.Map(8)
		s.number("continued", f.parts)
	} else {
		s.x.Out.Map(7)
	}
	s.describe(&o.Description)
	s.text("branch", o.Branch.String())
	s.number("seq", uint64(o.Seq))
	s.text("loss", o.Loss.String())
	// The stream is given to the reader only once this reply's gate opens. Otherwise a READ could deliver a rollback
	// that a deposed active had decided.
	s.conn.HoldInTime(&o.Gate, start).Then = func(given bool) {
		if given {
			r.open(f, c, stream, o)
		} else {
			stream.Close()
			r.closeSnapshot(f)
		}
	}
	return true
}

func (s *Streams) changesRead(args [][]byte) bool {
	var block, linger time.Duration
	limit := uint64(defaultBatchBytes)
	w := &exec.Words{Rest: args[1:]}
	for w.More() {
		switch word := w.Next(); {
		case command.Is(word, "block"):
			block = readWait(w, "BLOCK")
		case command.Is(word, "linger"):
			linger = readWait(w, "LINGER")
		case command.Is(word, "bytes"):
			if limit = w.Number(); limit == 0 || limit > MaxBatchBytes {
				w.Fail("ERR BYTES is from 1 to 4194304")
			}
		default:
			w.Fail(command.ErrTextSyntax)
		}
	}
	if w.Why != "" {
		s.x.Out.Error(w.Why)
		return true
	}
	if s.x.Unsent() > 0 {
		return false // one batch in flight
	}
	r := s.startReader()
	r.until, r.limit, r.linger = s.x.Request.Now.Add(block), int(limit), linger
	r.place.until = 0
	s.x.Op.Listens = true
	s.x.ContinueWith(s.poll)
	return true
}

func (s *Streams) changesClose(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	if p := w.Number(); w.Why != "" {
		s.x.Out.Error(w.Why)
	} else if s.opening(p) && !s.x.Settled() {
		return false
	} else {
		s.x.Out.Flag(p <= 1<<16-1 && s.startReader().close(record.PartitionID(p)))
	}
	return true
}

// opening reports whether an OPEN of partition p is held.
func (s *Streams) opening(p uint64) bool {
	return slices.ContainsFunc(s.x.Held, func(h exec.HeldReply) bool { return h.Then != nil && uint64(h.Partition()) == p })
}

// gated runs a step on a partition's active, and holds the reply that it then writes.
func (s *Streams) gated(p uint64, w *exec.Words, do func(*partition.Copy) (partition.Gate, partition.Verdict, error), reply func()) bool {
	c, slot, done := s.conn.Target(p, w)
	if c == nil {
		return done
	}
	g, v, err := do(c)
	if v.Outcome != partition.Go {
		return s.conn.TurnAway(v, c.ID(), slot)
	}
	start := len(s.x.Out.Buf)
	if err != nil {
		s.x.Out.Error(consumerError(err))
	} else {
		reply()
	}
	s.conn.HoldInTime(&g, start)
	return true
}

func consumerError(err error) string {
	if spared, ok := errors.AsType[names.SparedError](err); ok {
		return "SPARED " + spared.Member
	}
	switch {
	case errors.As(err, new(names.EndedError)):
		return err.Error()
	case errors.Is(err, names.ErrDeposed):
		return "DEPOSED " + err.Error()
	case errors.Is(err, names.ErrNoSuchPosition):
		return "NOPOSITION " + err.Error()
	case errors.Is(err, names.ErrMismatch):
		return "MISMATCH " + err.Error()
	case errors.Is(err, names.ErrNameForgotten):
		return "FORGOTTEN " + err.Error()
	case errors.Is(err, names.ErrUnsure):
		return "UNSURE " + err.Error() + ": say which it is, or run baton forget --lost once the lost names are back"
	}
	return "ERR " + err.Error()
}

func (s *Streams) describing(d *partition.Description) func(*partition.Copy) (partition.Gate, partition.Verdict, error) {
	return func(c *partition.Copy) (g partition.Gate, v partition.Verdict, _ error) {
		*d, g, v = c.Describe(&s.x.Request)
		return g, v, nil
	}
}

func (s *Streams) changesLog(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	var d partition.Description
	return s.gated(w.Number(), w, s.describing(&d), func() {
		s.x.Out.Map(5)
		s.describe(&d)
		s.number("trimmed", uint64(d.Trimmed))
	})
}
