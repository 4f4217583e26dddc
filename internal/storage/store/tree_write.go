package store

import (
	"unsafe"

	"example.com/baton/internal/storage/store/arena"
)

// ownNode makes *n a node that nothing else shares.
func (m *memory) ownNode(n *node) *nodeBody {
	old := n.body()
	if old.refs == 1 {
		return old
	}
	old.refs--
	*n = m.newNode(old.height)
	b := n.body()
	b.appendFrom(old, 0)
	for _, child := range b.children[:b.n] {
		if b.height == 0 {
			entry(child).retain()
		} else {
			node(child).retain()
		}
	}
	return b
}

func (m *memory) ownChild(b *nodeBody, i int) *nodeBody { return m.ownNode((*node)(&b.children[i])) }

// ownPath makes p's nodes unshared, from the root down to the given height.
func (m *memory) ownPath(t *tree, p *path, height int) {
	p.nodes[p.height-1] = m.ownNode(&t.root)
	for h := p.height - 1; h > height; h-- {
		p.nodes[h-1] = m.ownChild(p.nodes[h], p.at[h])
	}
}

func (b *nodeBody) addr() arena.Addr { return arena.Addr(uintptr(unsafe.Pointer(b))) }

// copyFrom overwrites b's children from index to with src's from index from, and ends b there.
func (b *nodeBody) copyFrom(to int, src *nodeBody, from int) {
	end := int(src.n)
	copy(b.orders[to:], src.orders[from:end])
	copy(b.children[to:], src.children[from:end])
	if b.height > 0 {
		copy(b.counts[to:], src.counts[from:end])
	}
	b.n = uint16(to + end - from)
}

func (b *nodeBody) appendFrom(src *nodeBody, from int) { b.copyFrom(int(b.n), src, from) }

func (b *nodeBody) removeChild(i int) { b.copyFrom(i, b, i+1) }

// insertChild needs room in b.
func (b *nodeBody) insertChild(i int, order uint64, child arena.Addr) {
	b.copyFrom(i+1, b, i)
	if b.orders[i], b.children[i] = order, child; b.height > 0 {
		b.recount(i)
	}
}

func (b *nodeBody) recount(i int) {
	child := b.child(i)
	b.counts[i] = uint32(child.countBefore(int(child.n)))
}

// isAtEdge reports whether p is at the very start or the very end of its tree.
func (p *path) isAtEdge() (start, end bool) {
	start, end = p.at[0] == 0, p.at[0] == int(p.nodes[0].n)
	for h := 1; h < p.height; h++ {
		start, end = start && p.at[h] == 0, end && p.at[h] == int(p.nodes[h].n)-1
	}
	return start, end
}

// insertAt puts e where p points, taking over its reference. It uses up p.
func (m *memory) insertAt(t *tree, p *path, order uint64, e entry) {
	if t.root == 0 {
		t.root = m.newNode(0)
		t.root.body().insertChild(0, order, arena.Addr(e))
		return
	}
	m.ownPath(t, p, 0)
	// Growth at either end, as in a queue or a sorted load, leaves full nodes behind.
	keep := fanout / 2
	if p.nodes[0].n == fanout {
		if start, end := p.isAtEdge(); start {
			keep = 1
		} else if end {
			keep = fanout - 1
		}
	}
	sibling := m.insertOrSplit(p.nodes[0], p.at[0], order, arena.Addr(e), keep)
	for h := 1; h < p.height; h++ {
		b, i := p.nodes[h], p.at[h]
		b.orders[i] = p.nodes[h-1].orders[0]
		if b.counts[i]++; sibling != nil {
			b.recount(i)
			sibling = m.insertOrSplit(b, i+1, sibling.orders[0], sibling.addr(), keep)
		}
	}
	if sibling != nil {
		old := t.root.body()
		t.root = m.newNode(old.height + 1)
		t.root.body().insertChild(0, old.orders[0], old.addr())
		t.root.body().insertChild(1, sibling.orders[0], sibling.addr())
	}
}

// insertOrSplit inserts a child. A full b first moves all but keep of its children to a new right sibling.
func (m *memory) insertOrSplit(b *nodeBody, i int, order uint64, child arena.Addr, keep int) (sibling *nodeBody) {
	if b.n == fanout {
		sibling = m.newNode(b.height).body()
		sibling.appendFrom(b, keep)
		if b.n = uint16(keep); i > keep {
			b, i = sibling, i-keep
		}
	}
	b.insertChild(i, order, child)
	return sibling
}

// replaceAt puts e in place of the entry at p, and exchanges their references.
func (m *memory) replaceAt(t *tree, p *path, e entry) (old entry) {
	m.ownPath(t, p, 0)
	old = p.entry()
	p.nodes[0].children[p.at[0]] = arena.Addr(e)
	return old
}

// removeAt removes the child that p passes through at a height: an entry at 0,
// else a whole subtree. It hands over that child's reference, and uses up p.
func (m *memory) removeAt(t *tree, p *path, height int) arena.Addr {
	m.ownPath(t, p, height)
	b, i := p.nodes[height], p.at[height]
	removed, count := b.children[i], uint32(1)
	if height > 0 {
		count = b.counts[i]
	}
	b.removeChild(i)
	for h := height + 1; h < p.height; h++ {
		p.nodes[h].counts[p.at[h]] -= count
		m.mend(p.nodes[h], p.at[h])
	}
	for t.root != 0 {
		root := t.root.body()
		if root.n > 1 || root.n == 1 && root.height == 0 {
			break
		}
		var only node
		if root.n == 1 {
			only = node(root.children[0])
		}
		m.freeNode(m.ownNode(&t.root))
		t.root = only
	}
	return removed
}

// mend drops b's child i if it became empty, or joins it to a neighbour if both are sparse.
func (m *memory) mend(b *nodeBody, i int) {
	child := b.child(i)
	if child.n == 0 {
		m.freeNode(child)
		b.removeChild(i)
		return
	}
	if b.orders[i] = child.orders[0]; child.n > fanout/4 {
		return
	}
	for left := max(i-1, 0); left <= i && left+1 < int(b.n); left++ {
		if b.child(left).n+b.child(left+1).n <= fanout*3/4 {
			right := m.ownChild(b, left+1)
			m.ownChild(b, left).appendFrom(right, 0)
			m.freeNode(right)
			b.counts[left] += b.counts[left+1]
			b.removeChild(left + 1)
			return
		}
	}
}

// removeRun removes n entries from a rank on, in whole subtrees where it can.
func (m *memory) removeRun(t *tree, rank, n, count int) {
	var p path
	for n > 0 {
		p.seekRank(t, rank, count)
		height, removed := 0, 1
		for height+1 < p.height && p.at[height] == 0 && int(p.nodes[height+1].counts[p.at[height+1]]) <= n {
			height++
			removed = int(p.nodes[height].counts[p.at[height]])
		}
		if child := m.removeAt(t, &p, height); height == 0 {
			m.release(entry(child))
		} else {
			m.releaseNode(node(child))
		}
		n, count = n-removed, count-removed
	}
}
