package store

import (
	"bytes"
	"unsafe"

	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/storage/store/arena"
)

const (
	fanout    = 64
	maxHeight = 10
)

// tree is a counted B+ tree of entries, sorted by a 64-bit order and then by
// name, or for a list only by where they were inserted. Nodes are
// reference-counted and copied on write, so sharing a tree costs one increment,
// and one that is not shared changes in place.
type tree struct{ root node }

type node arena.Addr

// nodeBody is a node's block. A leaf's children are entries, and it has no counts.
type nodeBody struct {
	refs      uint32
	n, height uint16
	orders    [fanout]uint64 // of each child's first entry
	children  [fanout]arena.Addr
	counts    [fanout]uint32 // of the entries under each child
}

const leafBytes = int(unsafe.Offsetof(nodeBody{}.counts))

func (n node) body() *nodeBody { return (*nodeBody)(arena.Addr(n).Pointer()) }

func (n node) retain() {
	if n != 0 {
		n.body().refs++
	}
}

func nodeBytes(height uint16) int {
	if height == 0 {
		return leafBytes
	}
	return int(unsafe.Sizeof(nodeBody{}))
}

// freeNode frees b alone, whatever its children.
func (m *memory) freeNode(b *nodeBody) { m.heap.Free(b.addr(), nodeBytes(b.height)) }

func (m *memory) newNode(height uint16) node {
	n := node(m.heap.Alloc(nodeBytes(height)))
	b := n.body()
	b.refs, b.n, b.height = 1, 0, height
	return n
}

func (m *memory) releaseChild(b *nodeBody, i int) {
	if b.height == 0 {
		m.release(entry(b.children[i]))
	} else {
		m.releaseNode(node(b.children[i]))
	}
}

func (b *nodeBody) child(i int) *nodeBody { return node(b.children[i]).body() }

// countBefore counts the entries under the first n children.
func (b *nodeBody) countBefore(n int) int {
	if b.height == 0 {
		return n
	}
	sum := 0
	for _, count := range b.counts[:n] {
		sum += int(count)
	}
	return sum
}

// firstName returns the name of the first entry under child i.
func (b *nodeBody) firstName(i int) []byte {
	for ; b.height > 0; i = 0 {
		b = b.child(i)
	}
	return entry(b.children[i]).key()
}

// search counts the children whose first entry is before (order, name), or is that very one.
func (b *nodeBody) search(order uint64, name []byte) (n int, exact bool) {
	prefetch.ReadAt(uintptr(b.addr()), leafBytes)
	orders := b.orders[:b.n]
	for i := 7; i < len(orders); i += 8 {
		if orders[i] < order {
			n += 8
		}
	}
	for n < len(orders) && orders[n] < order {
		n++
	}
	end := n
	for end < len(orders) && orders[end] == order {
		end++
	}
	for n < end {
		mid := (n + end) / 2
		switch c := bytes.Compare(b.firstName(mid), name); {
		case c == 0:
			return mid + 1, true
		case c < 0:
			n = mid + 1
		default:
			end = mid
		}
	}
	return n, false
}

// path leads from a tree's root to one of its entries, or to the end of a leaf.
// Levels are indexed by height.
type path struct {
	height int // the number of levels, 0 in an empty tree
	nodes  [maxHeight]*nodeBody
	at     [maxHeight]int
}

func (p *path) start(t *tree) *nodeBody {
	if p.height = 0; t.root == 0 {
		return nil
	}
	p.height = int(t.root.body().height) + 1
	return t.root.body()
}

// seek goes to the entry (order, name), or to where it would be inserted.
func (p *path) seek(t *tree, order uint64, name []byte) (found bool) {
	b := p.start(t)
	for h := p.height - 1; h >= 0; h-- {
		var n int
		if n, found = b.search(order, name); n > 0 && (h > 0 || found) {
			n--
		}
		if p.nodes[h], p.at[h] = b, n; h > 0 {
			b = b.child(n)
		}
	}
	return found
}

// seekRank goes to the entry of a rank, which may be one past the last of the tree's count.
func (p *path) seekRank(t *tree, rank, count int) {
	b := p.start(t)
	for h := p.height - 1; h > 0; h-- {
		i := 0
		if rank < count/2 {
			for ; rank >= int(b.counts[i]); i++ {
				rank -= int(b.counts[i])
			}
		} else {
			for i = int(b.n) - 1; rank < count-int(b.counts[i]); i-- {
				count -= int(b.counts[i])
			}
			rank -= count - int(b.counts[i])
		}
		p.nodes[h], p.at[h] = b, i
		b, count = b.child(i), int(b.counts[i])
	}
	p.nodes[0], p.at[0] = b, rank
}

func (p *path) rank() int {
	rank := 0
	for h := range p.height {
		rank += p.nodes[h].countBefore(p.at[h])
	}
	return rank
}

func (p *path) entry() entry { return entry(p.nodes[0].children[p.at[0]]) }

func (p *path) order() uint64 { return p.nodes[0].orders[p.at[0]] }

// step moves to the next entry (by 1) or the one before (by -1), which must exist.
func (p *path) step(by int) {
	h := 0
	for p.at[0] += by; uint(p.at[h]) >= uint(p.nodes[h].n); p.at[h] += by {
		h++
	}
	for ; h > 0; h-- {
		b := p.nodes[h].child(p.at[h])
		if p.nodes[h-1], p.at[h-1] = b, 0; by < 0 {
			p.at[h-1] = int(b.n) - 1
		}
	}
}
