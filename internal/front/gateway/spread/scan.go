package spread

import (
	"bytes"
	"strconv"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// scanner reads one partition after another, until it has enough keys or has taken long enough.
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
	g := c.newGather(false, 1, s)
	if !s.ask(g) {
		c.Account.Pool.Recycle(g.whole)
		s.finish(out)
		return
	}
	g.start()
	c.Client.WaitFor(g.whole) // since more parts may follow
}

// ask adds the part that goes on from the cursor, unless that is past the last partition.
func (s *scanner) ask(g *gather) bool {
	p := s.cursor >> cursorBits
	if p >= uint64(len(s.queues)) {
		return false
	}
	s.args[1] = strconv.AppendUint(s.args[1][:0], s.cursor%(1<<cursorBits), 10)
	g.addPart(&s.queues[p], s.args)
	return true
}

func (s *scanner) add(g *gather, part int, reply []byte) bool {
	_, reply, _ = resp.CutElement(reply)
	next, keys, _ := resp.CutElement(reply)
	within, _ := strconv.ParseUint(string(next.Text), 10, cursorBits)
	if s.cursor = s.cursor>>cursorBits<<cursorBits | within; within == 0 {
		s.cursor += 1 << cursorBits
	}
	return s.keyList.add(g, part, keys) && within == 0 && s.count < s.wanted && g.pool.Now < s.until && s.ask(g)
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
