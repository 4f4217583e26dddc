package tracking

import (
	"sync/atomic"

	"example.com/baton/internal/platform/rank"
)

const (
	// A key takes keyBytes of the gateway's memory besides its name, and readBytes more for each reader.
	keyBytes, readBytes = 640, 48
	// The nodes hold the keys too. There each counts for nodeKeyBytes besides its name, and a user's for maxUserBytes.
	nodeKeyBytes, maxUserBytes = 256, 32 << 20
)

// Room bounds the tables of all of a gateway's users and workers. Any thread may use it.
type Room struct {
	memory      pool
	read        atomic.Int32 // the entries that have readers
	prefixReads atomic.Int64 // the readers of each prefix, added up
	filter      *filter      // of those; made with the first table

	mu    rank.Mutex[rank.Leaf]
	users map[string]*pool
}

// NewRoom is given the memory that they may take at each moment.
func NewRoom(bytes func() int64) *Room {
	return &Room{memory: pool{limit: bytes}, users: map[string]*pool{}}
}

// Fit is called when that may have fallen.
func (r *Room) Fit() {
	if r.memory.isOver() {
		r.memory.largest().table.task.Post()
	}
}

// admit gives a new table its shares.
func (r *Room) admit(t *Table) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.filter == nil {
		r.filter = new(filter)
	}
	user := t.nodes.User
	if r.users[user] == nil {
		r.users[user] = &pool{limit: func() int64 { return maxUserBytes }}
	}
	r.memory.add(&t.memory, t)
	r.users[user].add(&t.onNodes, t)
}

// pool is a limit for some tables together. One may have all of it, and past it the largest gives way.
type pool struct {
	limit  func() int64
	bytes  atomic.Int64
	shares atomic.Pointer[[]*share] // only ever appended to
}

// share is one table's part in a pool.
type share struct {
	pool  *pool
	table *Table
	bytes atomic.Int64
}

func (p *pool) add(s *share, t *Table) {
	s.pool, s.table = p, t
	p.shares.Store(new(append(p.all(), s)))
}

func (p *pool) all() []*share {
	if shares := p.shares.Load(); shares != nil {
		return *shares
	}
	return nil
}

func (p *pool) isOver() bool { return p.bytes.Load() > p.limit() }

func (p *pool) largest() (largest *share) {
	for _, s := range p.all() {
		if largest == nil || s.bytes.Load() > largest.bytes.Load() {
			largest = s
		}
	}
	return largest
}

func (s *share) count(bytes int) {
	s.bytes.Add(int64(bytes))
	s.pool.bytes.Add(int64(bytes))
}

// mustGiveWay reports whether its table is to end an entry. If another is much larger, that is asked to instead. Its
// worker may be slow to do so, and so the limit can be passed, but only by an eighth.
func (s *share) mustGiveWay() bool {
	p, own := s.pool, s.bytes.Load()
	if !p.isOver() {
		return false
	}
	largest, limit := p.largest(), p.limit()
	if own+own/8 >= largest.bytes.Load() {
		return true
	}
	largest.table.task.Post()
	return p.bytes.Load() > limit+limit/8
}

// makeRoom ends the oldest entries while the table is past a limit.
func (t *Table) makeRoom() {
	for range turnEntries {
		if !t.memory.mustGiveWay() && !t.onNodes.mustGiveWay() || t.idle.Len()+t.read.Len() == 0 {
			return
		}
		t.oldest().end()
	}
	t.task.Post()
}

// count counts a key's entry in or out, by 1 or -1. Prefixes have the limits of patterns instead.
func (e *entry) count(sign int) {
	if !e.isPrefix() {
		e.table.memory.count(sign * (keyBytes + len(e.topic.Name)))
		e.table.onNodes.count(sign * (nodeKeyBytes + len(e.topic.Name)))
	}
}

// countRead is that for one of its readers. A prefix counts among the Bytes of each.
func (e *entry) countRead(sign int) {
	if !e.isPrefix() {
		e.table.memory.count(sign * readBytes)
	} else {
		e.table.room.prefixReads.Add(int64(sign))
	}
}

// broadcastBytes is how many invalidations may wait for a reader of prefixes. One write can make them for all such readers
// at once, and each then takes as much again as output.
func (r *Room) broadcastBytes() int {
	return int(min(r.memory.limit()/2/max(r.prefixReads.Load(), 1), maxBroadcastNoteBytes))
}
