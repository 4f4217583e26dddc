package command

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Sweeper runs a command over partitions, a little at a time. It keeps nothing of its Call.
type Sweeper interface {
	// Reach is how long ago a partition may have changed its active and still be covered by every node. It is 0 for none.
	Reach() time.Duration
	// Confine makes Next name just one partition.
	Confine(record.PartitionID)
	// Next names the partition for the next Step, perhaps the same one again, or returns false when it is
	// time to Finish. It names those of other nodes too. To skip a partition, just call Next again.
	Next() (record.PartitionID, bool)
	// Awaited returns the lent keys whose open loans must end before the next Step. Their transactions may have been
	// seen in other partitions already.
	Awaited(store.Held) store.Held
	// Step does a bounded amount of work. It may change data only if the Spec says Write.
	Step(tx *store.Tx)
	// Request is the command that takes the place of a Step, if another node runs it confined to the
	// partition. Merge takes its reply, and reports whether that is a success. They are for a Sweeper with a Reach.
	Request() []string
	Merge(reply []byte) bool
	// Bytes is the memory that it has gathered, and that its reply will take. It is 0 if Steps change data.
	Bytes() int
	// Finish writes the reply.
	Finish(*resp.Writer)
}

const (
	// keysPerStep bounds how long a sweep holds a partition.
	keysPerStep = 1000
	// sweepReach is how old a client's map may be when its sweep comes to a node.
	sweepReach = 30 * time.Minute
	// flushReach has no such limit, since it does no harm to flush a partition from several nodes.
	flushReach = 100 * 365 * 24 * time.Hour
)

// walk is the part that Sweepers share.
type walk struct {
	at, left, partitions int    // left counts the current one
	cursor               uint32 // within the current one
	stay                 bool   // Next should name the current one
	enough, confined     bool
	reach                time.Duration
}

func (c *Call) newWalk(reach time.Duration) walk {
	w := walk{stay: true, reach: reach}
	if m := c.Server.Map(); m != nil {
		w.left, w.partitions = m.Partitions, m.Partitions
	}
	return w
}

func (w *walk) Reach() time.Duration { return w.reach }
func (w *walk) Bytes() int           { return 0 }
func (w *walk) Request() []string    { return nil }
func (w *walk) Merge([]byte) bool    { return false }

func (w *walk) Awaited(held store.Held) store.Held { return held }

func (w *walk) Confine(p record.PartitionID) { w.at, w.left, w.confined = int(p), 1, true }

func (w *walk) Next() (record.PartitionID, bool) {
	if !w.stay && w.left > 0 {
		if w.at, w.left, w.cursor = w.at+1, w.left-1, 0; w.at == w.partitions {
			w.at = 0
		}
	}
	w.stay = false
	return record.PartitionID(w.at), !w.enough && w.left > 0
}

type counter struct {
	walk
	keys int
}

func dbSize(c *Call) Sweeper {
	all := counter{walk: c.newWalk(0)}
	if len(c.Client.Limits.Prefixes()) == 0 {
		return &all
	}
	return &ownCounter{all, c.Client.Limits}
}

func (s *counter) Step(tx *store.Tx)     { s.keys += tx.Len() }
func (s *counter) Finish(w *resp.Writer) { w.Int(int64(s.keys)) }

// ownCounter counts the keys within a user's prefixes. Keys are in no order, so it reads every name, as KEYS does.
type ownCounter struct {
	counter
	limits *auth.Limits
}

func (s *ownCounter) Step(tx *store.Tx) {
	s.cursor = tx.Scan(s.cursor, keysPerStep, func(key []byte, _ record.Type) {
		if s.limits.AllowsKey(key) {
			s.keys++
		}
	})
	s.stay = s.cursor != 0
}

// keysToCount is the size of DBSIZE.
func keysToCount(c *Call) int {
	if len(c.Client.Limits.Prefixes()) == 0 {
		return 0
	}
	return allKeys(c)
}

type flusher struct{ walk }

func flush(c *Call) Sweeper {
	if len(c.Args) > 2 || len(c.Args) == 2 && !isFlushMode(c.Args[1]) {
		c.fail(ErrTextSyntax)
		return nil
	}
	return &flusher{c.newWalk(flushReach)}
}

// flushAll goes on through the databases above 0.
func flushAll(c *Call) Sweeper {
	s := flush(c)
	if f, ok := s.(*flusher); ok && f.partitions > 0 {
		f.partitions += partmap.Databases - 1
		f.left = f.partitions
	}
	return s
}

func isFlushMode(arg []byte) bool { return Is(arg, "sync") || Is(arg, "async") }

// Awaited is nothing, since Clear itself waits for every loan.
func (*flusher) Awaited(store.Held) store.Held { return nil }

func (*flusher) Step(tx *store.Tx)       { tx.Clear() }
func (*flusher) Request() []string       { return []string{"FLUSHALL"} }
func (*flusher) Merge(reply []byte) bool { return reply[0] == '+' }
func (*flusher) Finish(w *resp.Writer)   { w.OK() }

// picker takes a key from the first partition that has one, starting from a random partition.
type picker struct {
	walk
	random uint64
	key    []byte
}

func randomKey(c *Call) Sweeper {
	s := &picker{walk: c.newWalk(0), random: c.Server.Random()}
	s.at = int(c.Server.Random() % uint64(max(s.partitions, 1)))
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
