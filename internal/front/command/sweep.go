package command

import (
	"math"
	"slices"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Sweeper runs a command over the partitions that were active here when it started,
// a little at a time. It keeps nothing of its Call.
type Sweeper interface {
	// Left lists the partitions that Next may still name. Do not change the list.
	Left() []record.PartitionID
	// Next names the partition for the next Step, perhaps the same one again, or
	// returns false when it is time to Finish. To skip a partition, just call Next again.
	Next() (record.PartitionID, bool)
	// Step does a bounded amount of work. It may change data only if the Spec says Write.
	Step(tx *store.Tx)
	// Finish writes the reply.
	Finish(*resp.Writer)
}

// keysPerStep bounds how long a sweep holds a partition.
const keysPerStep = 1000

// walk is the part that Sweepers share.
type walk struct {
	left   []record.PartitionID // the current one first
	cursor uint32               // within the current one
	stay   bool                 // Next should name the current one
	enough bool
}

func (c *Call) newWalk() walk {
	w := walk{stay: true}
	if m := c.Server.Map(); m != nil {
		self := c.Server.Self()
		w.left = make([]record.PartitionID, 0, len(m.Entries))
		for p, e := range m.Entries {
			if e.Epoch != 0 && e.Active.Node == self {
				w.left = append(w.left, record.PartitionID(p))
			}
		}
	}
	return w
}

func (w *walk) Left() []record.PartitionID { return w.left }

func (w *walk) Next() (record.PartitionID, bool) {
	if !w.stay && len(w.left) > 0 {
		w.left, w.cursor = w.left[1:], 0
	}
	if w.stay = false; w.enough || len(w.left) == 0 {
		return 0, false
	}
	return w.left[0], true
}

type counter struct {
	walk
	keys int
}

func dbSize(c *Call) Sweeper             { return &counter{walk: c.newWalk()} }
func (s *counter) Step(tx *store.Tx)     { s.keys += tx.Len() }
func (s *counter) Finish(w *resp.Writer) { w.Int(int64(s.keys)) }

type flusher struct{ walk }

func flush(c *Call) Sweeper {
	if len(c.Args) > 2 || len(c.Args) == 2 && !isFlushMode(c.Args[1]) {
		c.fail(ErrTextSyntax)
		return nil
	}
	return &flusher{c.newWalk()}
}

func isFlushMode(arg []byte) bool { return Is(arg, "sync") || Is(arg, "async") }

func (*flusher) Step(tx *store.Tx) {
	if tx.Len() > 0 {
		tx.Clear()
	}
}

func (*flusher) Finish(w *resp.Writer) { w.OK() }

// picker takes a key from the first partition that has one, starting from a random partition.
type picker struct {
	walk
	random uint64
	key    []byte
}

func randomKey(c *Call) Sweeper {
	s := &picker{walk: c.newWalk(), random: c.Server.Random()}
	first := c.Server.Random() % uint64(max(len(s.left), 1))
	s.left = slices.Concat(s.left[first:], s.left[:first])
	return s
}

func (s *picker) Step(tx *store.Tx) {
	key, ok := tx.RandomKey(s.random)
	s.key, s.enough = slices.Clone(key), ok
}

func (s *picker) Finish(w *resp.Writer) {
	if s.enough {
		w.Bulk(s.key)
	} else {
		w.Null()
	}
}

// scanner serves SCAN and KEYS. SCAN's cursor stays exact as a JavaScript number:
//
//	| partition: 14 bits | cursor within the partition: 32 bits |
type scanner struct {
	walk
	scanOptions // count falls as keys are visited
	all         bool
	found       resp.Writer
	foundCount  int
}

func keys(c *Call) Sweeper {
	if !c.checkPattern(c.Args[1]) {
		return nil
	}
	return &scanner{walk: c.newWalk(), all: true, scanOptions: scanOptions{count: math.MaxInt, pattern: append([]byte{}, c.Args[1]...)}}
}

func scan(c *Call) Sweeper {
	cursor, ok := c.cursor(c.Args[1])
	if !ok {
		return nil
	}
	s := &scanner{walk: c.newWalk()}
	if s.scanOptions, ok = c.scanOptions(c.Args[2:], true); !ok {
		return nil
	}
	const typicalKeyBytes = 48 // in a reply
	s.found.Buf = make([]byte, 0, min(s.count, keysPerStep)*typicalKeyBytes)
	s.left = slices.DeleteFunc(s.left, func(p record.PartitionID) bool { return uint64(p) < cursor>>32 })
	if len(s.left) > 0 && uint64(s.left[0]) == cursor>>32 {
		s.cursor = uint32(cursor)
	}
	return s
}

func (s *scanner) Step(tx *store.Tx) {
	s.cursor = tx.Scan(s.cursor, min(s.count, keysPerStep), func(key []byte, t record.Type) {
		if s.count--; (s.typeName == nil || Is(s.typeName, t.String())) && s.wants(key) {
			s.found.Bulk(key)
			s.foundCount++
		}
	})
	s.stay, s.enough = s.cursor != 0, s.count <= 0 || len(s.found.Buf) > maxReplyBytes
}

func (s *scanner) Finish(w *resp.Writer) {
	switch {
	case s.all && s.enough:
		w.Error(errReplyTooLong + ": use SCAN")
	case s.all:
		w.Array(s.foundCount)
		w.Raw(s.found.Buf)
	case len(s.left) == 0:
		writeScan(w, 0, s.foundCount, s.found.Buf)
	default:
		writeScan(w, uint64(s.left[0])<<32|uint64(s.cursor), s.foundCount, s.found.Buf)
	}
}
