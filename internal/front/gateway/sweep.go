package gateway

import (
	"bytes"
	"strconv"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// sweepWidth is how many partitions are asked at once for keys, of which each may have many.
const sweepWidth = 32

// sweep runs a command over the whole cluster, as one request for each partition. Those follow
// their partitions as any request does, so a move or a failover makes a sweep miss nothing.
func (c *client) sweep(st *step) {
	if st.spec.Start(&c.call) == nil { // which has written what is wrong with the arguments
		return
	}
	if why := c.unreachable(); why != "" {
		c.refuse(why)
		return
	}
	var g *gather
	first, queues := 0, c.account.spreadQueues()
	switch st.spec.Name {
	case "scan":
		c.scan(st.args)
		return
	case "dbsize":
		width := maxPending
		if len(c.state.Limits.Prefixes()) > 0 { // each partition then reads all its keys
			width = sweepWidth
		}
		g = c.newGather(false, width, new(sum))
	case "keys":
		g = c.newGather(false, sweepWidth, new(keyList))
	case "randomkey":
		g, first = c.newGather(false, sweepWidth, new(anyKey)), int(c.worker.host.Random()%uint64(len(queues)))
	case "flushall":
		g = c.newGather(true, maxPending, &flushAll{account: c.account, left: len(queues)})
	default:
		g = c.newGather(true, maxPending, allOK{})
	}
	for i := range queues {
		g.addPart(&queues[(first+i)%len(queues)], st.args)
	}
	if g.start(); st.spec.Name == "flushall" {
		c.waitFor(g.whole) // since more parts may follow
	}
}

// keyList joins lists of keys.
type keyList struct {
	keys    []byte
	count   int
	tooLong bool
}

func (l *keyList) add(g *gather, _ int, reply []byte) bool {
	if l.tooLong = l.tooLong || !g.hold(len(reply)); !l.tooLong {
		list, keys, _ := resp.CutElement(reply)
		l.keys, l.count = host.AppendLong(l.keys, keys), l.count+list.Len
	}
	return !l.tooLong
}

func (l *keyList) finish(w *resp.Writer) {
	if l.tooLong {
		w.Error(errReplyTooLong + ": use SCAN")
		return
	}
	w.Array(l.count)
	w.Buf = host.AppendLong(w.Buf, l.keys)
}

// anyKey takes the key of the first partition asked that has one.
type anyKey struct {
	reply []byte
	part  int
}

func (k *anyKey) add(_ *gather, part int, reply []byte) bool {
	if e, _, _ := resp.CutElement(reply); e.Kind != '_' && (k.reply == nil || part < k.part) {
		k.reply, k.part = bytes.Clone(reply), part
	}
	return k.reply == nil
}

func (k *anyKey) finish(w *resp.Writer) {
	if k.reply == nil {
		w.Null()
	} else {
		w.Raw(k.reply)
	}
}

// scanner reads one partition after another, until it has enough keys or has taken long enough.
// Its cursor holds on any gateway, and is exact as a JavaScript number:
//
//	| partition: 14 bits | the partition's own cursor: 32 bits |
type scanner struct {
	keyList
	args   [][]byte
	queues []queue
	cursor uint64
	wanted int
	until  host.Instant
}

const cursorBits = 32

func (c *client) scan(args [][]byte) {
	if !fits(args) {
		c.out.Error(errTooLarge)
		return
	}
	s := &scanner{queues: c.account.spreadQueues(), wanted: 10, until: c.worker.now.Add(c.worker.cfg.Timeout / 8)}
	s.cursor, _ = strconv.ParseUint(string(args[1]), 10, 64)
	for i, arg := range args {
		if s.args = append(s.args, bytes.Clone(arg)); i > 2 && i%2 == 1 && command.Is(args[i-1], "count") {
			s.wanted, _ = strconv.Atoi(string(arg))
		}
	}
	g := c.newGather(false, 1, s)
	if !s.ask(g) {
		c.worker.recycle(g.whole)
		s.finish(&c.out.Writer)
		return
	}
	g.start()
	c.waitFor(g.whole) // since more parts may follow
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
	return s.keyList.add(g, part, keys) && within == 0 && s.count < s.wanted && g.client.worker.now < s.until && s.ask(g)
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
