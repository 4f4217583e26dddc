package arena

// Deleting at random leaves slabs that are nearly empty, and that only blocks of their own size can fill.
// The arena cannot move a block, since only its owner knows what points to it. So the two share the work.
//
// In a pass, every owner asks whether each of its blocks should move. The first question about a slab decides for all
// its blocks. If it is sparse, and the other slabs of its size have room for its blocks, it is condemned: nothing more
// is allocated from it, owners move out of it, and it is freed with its last block. A slab is judged only once in a
// pass, since one that was condemned later would keep the blocks that had already been asked about. Condemned slabs
// that are not empty at the end of the pass are used again.
//
// Nothing is kept for each block, and between passes a write pays only for counting the room.

// pardonSlabs is how many slabs EndPass handles while it holds a lock.
const pardonSlabs = 256

// sizeClass is a shard's slabs of one size.
type sizeClass struct {
	partial spanList // those that have room, unless condemned
	slabs   int      // in partial
	room    int      // free blocks in partial
	leaving int      // live blocks in condemned slabs
}

// Slack is about how many bytes a pass would free: the room in slabs, less one slab for each size and shard.
func (a *Arena) Slack() int64 { return a.slack.Load() }

// Pass numbers the present or last pass.
func (a *Arena) Pass() uint32 { return a.pass.Load() }

// BeginPass has every slab judged afresh.
func (a *Arena) BeginPass() { a.pass.Add(1) }

// EndPass lets the condemned slabs that are left be used again.
func (a *Arena) EndPass() {
	for i := range a.shards {
		for a.shards[i].pardon(a) {
		}
	}
}

func (sh *shard) pardon(a *Arena) (more bool) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for n := 0; n < pardonSlabs && sh.condemned.first != nil; n++ {
		slab := sh.condemned.first
		sh.condemned.remove(slab)
		slab.verdict.Store(spared(a.Pass()))
		sh.classes[slab.class].leaving -= int(slab.live)
		sh.list(slab)
	}
	sh.charge(a, 0)
	return sh.condemned.first != nil
}

// A slab's verdict is the pass that judged it, doubled, plus one if it is condemned.
func spared(pass uint32) uint32 { return pass << 1 }

func (s *span) isCondemned() bool { return s.verdict.Load()&1 != 0 }

// Condemned reports whether one of h's blocks should move. Ask only during a pass.
func (h *Heap) Condemned(block Addr) bool {
	slab, pass := spanOf(block), h.arena.Pass()
	if slab.blockBytes > maxClassBytes {
		return false
	}
	if slab.verdict.Load()&^1 != spared(pass) {
		h.shard.judge(slab, pass)
	}
	return slab.isCondemned()
}

func (sh *shard) judge(slab *span, pass uint32) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if slab.isCondemned() || slab.verdict.Load() == spared(pass) {
		return
	}
	c, verdict := &sh.classes[slab.class], spared(pass)
	// A slab with under half the usual room would cost much copying, and others can be emptied instead.
	if sparse := slab.room() > 0 && 2*slab.room()*c.slabs >= c.room; sparse && c.room-c.leaving >= int(slab.blocks) {
		sh.unlist(slab)
		sh.condemned.push(slab)
		c.leaving, verdict = c.leaving+int(slab.live), verdict|1
	}
	slab.verdict.Store(verdict)
}

// KeepSpares says whether the heap may keep freed blocks for reuse. While it moves blocks it must
// not, or each would move into the place that the last had left.
func (h *Heap) KeepSpares(keep bool) {
	if h.spareBytes = maxSpareBytes; !keep {
		h.spareBytes = 0
		h.dropSpares()
	}
}
