package spread

import (
	"bytes"

	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// sweepWidth is how many partitions are asked at once for keys, of which each may have many.
const sweepWidth = 32

// Sweep asks every partition. Filtered says that the user is limited to prefixes.
func (c Command) Sweep(filtered bool) {
	var g *gather
	first, queues := 0, c.Account.SpreadQueues()
	switch c.Spec.Name {
	case "dbsize":
		width := fullWidth
		if filtered { // each partition then reads all its keys
			width = sweepWidth
		}
		g = c.newGather(false, width, new(sum))
	case "keys":
		g = c.newGather(false, sweepWidth, new(keyList))
	case "randomkey":
		g, first = c.newGather(false, sweepWidth, new(anyKey)), int(c.Account.Host.Random()%uint64(len(queues)))
	case "flushall":
		g = c.newGather(true, fullWidth, &flushAll{account: c.Account, left: len(queues)})
	default:
		g = c.newGather(true, fullWidth, allOK{})
	}
	for i := range queues {
		g.addPart(&queues[(first+i)%len(queues)], c.Args)
	}
	if g.start() && c.Spec.Name == "flushall" {
		c.Client.WaitFor(g.whole) // since more parts may follow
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

// flushAll merges the parts of FLUSHALL. It covers the databases above 0 last. By then the nodes have answered, and so
// have told of any that has only just been used for the first time.
type flushAll struct {
	allOK
	account *queue.Account
	left    int // of database 0's parts
}

func (f *flushAll) add(g *gather, _ int, _ []byte) bool {
	if f.left--; f.left == 0 {
		for p := f.account.Nodes.Settings.Partitions; p < len(f.account.Queues); p++ {
			if q := &f.account.Queues[p]; !q.Unused() || q.Head != nil { // a first use may be under way
				g.addPart(q, [][]byte{[]byte("FLUSHALL")})
			}
		}
	}
	return true
}

type sum struct{ total int64 }

func (s *sum) add(_ *gather, _ int, reply []byte) bool {
	e, _, _ := resp.CutElement(reply)
	n, _ := resp.ParseInt(e.Text)
	s.total += n
	return true
}

func (s *sum) finish(w *resp.Writer) { w.Int(s.total) }
