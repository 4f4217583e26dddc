package spread

import (
	"bytes"
	"math"
	"strconv"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// scanner takes partitions in order, until it has enough keys or has taken long enough. If they have few, it asks several at once.
// Its cursor holds on any gateway, and is exact as a JavaScript number:
//
//	| partition: 14 bits | the partition's own cursor: 32 bits |
type scanner struct {
	keyList
	args   [][]byte
	queues []queue.Queue
	cursor uint64
	wanted int
	until  host.Instant
	// replies are those of the partitions that were last asked together, of which owed have yet to come.
	replies [][]byte
	owed    int
}

const cursorBits = 32

// Scan writes its reply to out if the cursor is past the end.
func (c Command) Scan(out *resp.Writer) {
	args := c.Args
	s := &scanner{queues: c.Account.SpreadQueues(), wanted: 10, until: c.Account.Now.Add(c.Account.Config.Timeout / 8)}
	s.cursor, _ = strconv.ParseUint(string(args[1]), 10, 64)
	for i, arg := range args {
		if s.args = append(s.args, bytes.Clone(arg)); i > 2 && i%2 == 1 && command.Is(args[i-1], "count") {
			s.wanted, _ = strconv.Atoi(string(arg))
		}
	}
	g := c.newGather(false, sweepWidth, s)
	if !s.ask(g) {
		c.Account.Pool.Recycle(g.whole)
		s.finish(out)
		return
	}
	if g.start() {
		c.Client.WaitFor(g.whole) // since more parts may follow
	}
}

// ask adds the parts that go on from the cursor, unless that is past the last partition. They are as many as seem to be
// needed. But they are no more than have been read already, since any beyond the last needed are wasted.
func (s *scanner) ask(g *gather) bool {
	p, read := s.cursor>>cursorBits, len(g.parts)
	if p >= uint64(len(s.queues)) {
		return false
	}
	needed := min(s.wanted-s.count, math.MaxInt32) * read / max(s.count, 1)
	s.owed = max(1, min(needed, read, sweepWidth, len(s.queues)-int(p)))
	s.replies = make([][]byte, s.owed)
	within := s.cursor % (1 << cursorBits)
	for i := range s.owed {
		s.args[1], within = strconv.AppendUint(s.args[1][:0], within, 10), 0
		g.addPart(&s.queues[int(p)+i], s.args)
	}
	return true
}

func (s *scanner) add(g *gather, part int, reply []byte) bool {
	if s.owed--; s.owed > 0 {
		reply = bytes.Clone(reply)
	}
	s.replies[part-len(g.parts)+len(s.replies)] = reply
	if g.hold(len(reply)); s.owed > 0 {
		return true
	}
	for _, reply := range s.replies {
		g.hold(-len(reply))
	}
	for _, reply := range s.replies {
		if !s.advance(g, reply) {
			return false
		}
	}
	return g.pool.Now < s.until && s.ask(g)
}

// advance takes the reply of the cursor's partition, and reports whether the next partition's is wanted too.
func (s *scanner) advance(g *gather, reply []byte) bool {
	_, reply, _ = resp.CutElement(reply)
	next, keys, _ := resp.CutElement(reply)
	within, _ := strconv.ParseUint(string(next.Text), 10, cursorBits)
	if s.cursor = s.cursor>>cursorBits<<cursorBits | within; within == 0 {
		s.cursor += 1 << cursorBits
	}
	return s.keyList.add(g, 0, keys) && within == 0 && s.count < s.wanted
}

func (s *scanner) finish(w *resp.Writer) {
	if s.cursor>>cursorBits >= uint64(len(s.queues)) {
		s.cursor = 0
	}
	if !s.tooLong {
		w.Array(2)
		w.BulkString(strconv.FormatUint(s.cursor, 10))
	}
	s.keyList.finish(w)
}
