package store

import (
	"sync"
	"sync/atomic"

	"github.com/dchest/siphash"

	"example.com/baton/internal/storage/store/arena"
)

// reclaimBytes bounds one step of freeing. Each block counts for at least
// blockCostBytes, since visiting it costs a cache miss however small it is.
const (
	reclaimBytes   = 1 << 20
	blockCostBytes = 512
	// repayRatio is the budget of freeing for each byte that a write adds. It frees as many blocks as the write can have made.
	repayRatio = blockCostBytes / 16
)

// Arena is the memory of all of a node's stores. It is safe for concurrent use.
type Arena struct {
	blocks arena.Arena

	mu         sync.Mutex // a leaf, like the locks in blocks
	orphans    []*memory  // what closed stores had not yet freed
	hasOrphans atomic.Bool

	expired  atomic.Uint64 // keys
	evicted  atomic.Uint64
	room     func() int64 // nil for no limit
	promised atomic.Int64 // of that, to the collections that are being built
}

// NewArena returns an arena that has mapped nothing yet.
func NewArena() *Arena { return &Arena{} }

// Used is the number of bytes that stores hold, for tables, undo and snapshots
// too. It is one atomic load, and right to within 0.4%.
func (a *Arena) Used() int64 { return a.blocks.Used() }

// Resident is Used plus the free space that has not gone back to the system.
func (a *Arena) Resident() int64 { return a.blocks.Resident() }

// Cold reports whether Warm has anything to do.
func (a *Arena) Cold() bool { return a.blocks.Cold() }

// Warm touches the memory that growth will need next. It may take many milliseconds.
func (a *Arena) Warm() { a.blocks.Warm() }

// Reclaim frees a little of what closed stores left behind, or else returns a
// little free memory to the system. No write calls it.
func (a *Arena) Reclaim() (more bool) {
	if !a.hasOrphans.Load() {
		return a.blocks.Trim()
	}
	var m *memory
	a.mu.Lock()
	if last := len(a.orphans) - 1; last >= 0 {
		m, a.orphans[last], a.orphans = a.orphans[last], nil, a.orphans[:last]
		a.hasOrphans.Store(last > 0)
	}
	a.mu.Unlock()
	if m != nil {
		a.adopt(m)
	}
	return true
}

// adopt frees some of the garbage of a store that nothing uses, and keeps the rest for later.
func (a *Arena) adopt(m *memory) {
	if m.reclaim(reclaimBytes); m.hasGarbage() {
		a.mu.Lock()
		a.orphans = append(a.orphans, m)
		a.hasOrphans.Store(true)
		a.mu.Unlock()
	}
}

// Close unmaps everything. Nothing may use the arena or its stores afterwards.
func (a *Arena) Close() {
	a.orphans = nil
	a.hasOrphans.Store(false)
	a.blocks.Close()
}

// memory makes and frees one store's blocks. Dropping the last reference to a
// tree or a table only lists it as garbage, which reclaim frees step by step.
type memory struct {
	heap       arena.Heap
	entryBytes int64 // the sizes of all entries, before the heap rounds them up
	deadNodes  []node
	deadTables []*table
	// leftAt is the size of the heap when reclaim last had to leave some garbage, or 0 if it left none.
	leftAt int64
	seed   uint64 // last, beside the rest of what Store.Glance needs
}

// hash is keyed, so that a client cannot choose names that collide.
func (m *memory) hash(name []byte) uint64 { return hashWith(m.seed, name) }

func hashWith(seed uint64, name []byte) uint64 { return siphash.Hash(seed, ^seed, name) }

// release drops one reference to e.
func (m *memory) release(e entry) {
	h := e.header()
	if h.refs--; h.refs > 0 {
		return
	}
	if e.isLarge() {
		m.releaseNode(e.large().names.root)
		m.releaseNode(e.large().ranks.root)
	}
	size := e.size()
	m.entryBytes -= int64(size)
	m.heap.Free(arena.Addr(e), size)
}

func (m *memory) allocEntry(size int) entry {
	m.entryBytes += int64(size)
	return entry(m.heap.Alloc(size))
}

func (m *memory) releaseNode(n node) {
	if n == 0 {
		return
	}
	if n.body().refs--; n.body().refs == 0 {
		m.deadNodes = append(m.deadNodes, n)
	}
}

func (m *memory) releaseTable(t *table) {
	if t.refs--; t.refs == 0 {
		m.deadTables = append(m.deadTables, t)
	}
}

func (m *memory) hasGarbage() bool { return len(m.deadNodes)+len(m.deadTables) > 0 }

// reclaim frees about budget bytes of garbage.
func (m *memory) reclaim(budget int64) {
	for budget > 0 && m.hasGarbage() {
		before := m.heap.Used()
		if len(m.deadNodes) > 0 {
			m.reclaimFromNode()
		} else if last := len(m.deadTables) - 1; !m.deadTables[last].dismantle() {
			m.deadTables[last], m.deadTables = nil, m.deadTables[:last]
		}
		budget -= max(blockCostBytes, before-m.heap.Used())
	}
	m.leftAt = 0
	if m.hasGarbage() {
		m.leftAt = m.heap.Used()
	}
}

// tidy is a write's part in freeing. New garbage gets one whole step, which is enough for most. Of what that leaves, a
// write frees only enough to make up for what it adds. With a whole step each, one round of a worker would free it all.
func (m *memory) tidy() {
	switch {
	case !m.hasGarbage():
	case m.leftAt == 0:
		m.reclaim(reclaimBytes)
	default:
		m.reclaim(min(reclaimBytes, repayRatio*(m.heap.Used()-m.leftAt)))
	}
}

// reclaimFromNode releases one child of a dead node, or the node itself once it has none.
func (m *memory) reclaimFromNode() {
	last := len(m.deadNodes) - 1
	n := m.deadNodes[last]
	if b := n.body(); b.n > 0 {
		b.n--
		m.releaseChild(b, int(b.n))
		return
	}
	m.deadNodes = m.deadNodes[:last]
	m.freeNode(n.body())
}
