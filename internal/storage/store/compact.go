package store

import (
	"bytes"
	"unsafe"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store/arena"
)

// A step of compaction does about as much work as copying compactBytes. A block that is only
// looked at counts for lookCostBytes, and one that moves for at least blockCostBytes.
const (
	compactBytes  = 256 << 10
	lookCostBytes = 64
	// leastSlackBytes is not worth a pass, however little the stores hold.
	leastSlackBytes = 8 << 20
)

// Slack is about how much a pass of compaction would free.
func (a *Arena) Slack() int64 { return a.blocks.Slack() }

// Sparse reports whether a pass of compaction would free an eighth of Used. A pass is
// BeginCompaction, then Store.Compact on every store until it is done, then EndCompaction.
func (a *Arena) Sparse() bool { return a.Slack() > max(a.Used()/8, leastSlackBytes) }

// BeginCompaction starts a pass. One runs at a time.
func (a *Arena) BeginCompaction() { a.blocks.BeginPass() }

// EndCompaction ends a pass, finished or not.
func (a *Arena) EndCompaction() { a.blocks.EndPass() }

// compaction is how far a store has come in a pass. Writes may go on between steps. What they
// make it miss only keeps a slab until the next pass.
//
// To the rest of the store, moving an entry is a write of an equal one. So undo and a snapshot keep
// the old block for as long as they need it, and neither knows of compaction.
type compaction struct {
	pass   uint32
	budget int
	place  uint64   // the keys before this have moved
	large  [][]byte // those of them whose trees have not, taken from the end
	ranks  bool     // of the last one's two trees, it has reached the second
	rank   int
}

// Compact moves some of the store's blocks out of sparse slabs, in about a fifth of a millisecond.
// It reports whether the store has more to do in this pass. Call it between Txs.
func (s *Store) Compact() (more bool) {
	c := &s.compaction
	if pass := s.arena.blocks.Pass(); c.pass != pass {
		*c = compaction{pass: pass}
	}
	s.heap.KeepSpares(false)
	defer s.heap.KeepSpares(true)
	for c.budget = compactBytes; c.budget > 0; {
		switch {
		case len(c.large) > 0:
			s.compactCollection()
		case c.place == placeCount || s.keys.directory == nil:
			c.large = nil
			return s.deadlines != nil && s.deadlines.Compact()
		default:
			s.compactSegment(s.keys.segmentAt(c.place))
		}
	}
	return true
}

func (s *Store) condemned(block arena.Addr) bool {
	s.compaction.budget -= lookCostBytes
	return s.heap.Condemned(block)
}

// moved exchanges a reference to e for one to a copy.
func (s *Store) moved(e entry) entry {
	s.compaction.budget -= max(blockCostBytes, e.size())
	defer s.release(e)
	return s.clone(e, e.key())
}

// moveBlock moves a block that nothing else points to.
func (s *Store) moveBlock(block *arena.Addr, size int) {
	s.compaction.budget -= size
	old := *block
	*block = s.heap.Alloc(size)
	copy(unsafe.Slice((*byte)(block.Pointer()), size), unsafe.Slice((*byte)(old.Pointer()), size))
	s.heap.Free(old, size)
}

// compactSegment moves g and its entries. If the budget runs out, the next step starts on g again.
func (s *Store) compactSegment(g *segment) {
	c := &s.compaction
	if s.condemned(g.block) {
		s.moveBlock(&g.block, int(g.size)*slotBytes)
	}
	if g.usesBlock != 0 && s.condemned(g.usesBlock) {
		s.moveBlock(&g.usesBlock, int(g.size)*useBytes)
	}
	slots := g.slots()
	for _, sl := range slots {
		if sl.tagged != 0 {
			sl.entry().prefetchKey()
		}
	}
	for i, sl := range slots {
		if sl.tagged != 0 && s.heap.Condemned(arena.Addr(sl.entry())) {
			slots[i] = newSlot(keyHash(uint16(sl.tagged)), Value{entry: s.moved(sl.entry()), deadline: sl.deadline})
			if c.budget <= 0 {
				return
			}
		}
	}
	for _, sl := range slots {
		if sl.tagged != 0 && sl.entry().isLarge() {
			c.large = append(c.large, bytes.Clone(sl.entry().key()))
		}
	}
	c.place, c.budget = g.end(c.place), c.budget-int(g.count)*lookCostBytes
}

// compactCollection takes the next leaf of the large collection that is in hand.
func (s *Store) compactCollection() {
	c := &s.compaction
	key := c.large[len(c.large)-1]
	at := s.find(key)
	c.budget -= blockCostBytes
	switch v := at.value(); {
	case v.isLarge() && c.rank < v.Len() && c.tree(v.entry).root != 0:
		s.compactLeaf(at, key)
	case !c.ranks:
		c.ranks, c.rank = true, 0
	default:
		c.large, c.ranks, c.rank = c.large[:len(c.large)-1], false, 0
	}
}

func (c *compaction) tree(e entry) *tree {
	if c.ranks {
		return &e.large().ranks
	}
	return &e.large().names
}

// compactLeaf moves the items from the rank in hand to the end of their leaf, and the nodes above them.
func (s *Store) compactLeaf(at position, key []byte) {
	var p path
	c, e := &s.compaction, at.value().entry
	p.seekRank(c.tree(e), c.rank, e.large().count)
	owned := false
	own := func() { // only if something has to move, since a shared tree is copied by it
		if !owned {
			e, owned = s.own(at, key, s.replace), true
			s.ownPath(c.tree(e), &p, 0)
		}
	}
	for h := p.height - 1; h >= 0; h-- {
		if !s.condemned(p.nodes[h].addr()) {
			continue
		}
		own()
		link := (*arena.Addr)(&c.tree(e).root)
		if h < p.height-1 {
			link = &p.nodes[h+1].children[p.at[h+1]]
		}
		s.moveBlock(link, nodeBytes(uint16(h)))
		p.nodes[h] = node(*link).body()
	}
	for i := p.at[0]; i < int(p.nodes[0].n); i++ {
		if c.rank++; !s.condemned(p.nodes[0].children[i]) || c.ranks && e.typ() == record.SortedSet {
			continue
		}
		own()
		item := s.moved(entry(p.nodes[0].children[i]))
		if p.nodes[0].children[i] = arena.Addr(item); e.typ() == record.SortedSet {
			var twin path
			twin.seek(&e.large().ranks, scoreOrder(item.item().Score()), item.key())
			s.release(s.replaceAt(&e.large().ranks, &twin, item.retain()))
		}
		if c.budget <= 0 {
			return
		}
	}
}
