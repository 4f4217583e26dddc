package simhost

import (
	"maps"

	"example.com/baton/internal/platform/host"
)

// block is never changed once made, so versions and images share it.
type block [host.BlockBytes]byte

// content is one version of a file. Missing blocks, and bytes past the size, are zeros.
type content struct {
	size   int64
	blocks map[int64]*block
}

func newContent() content { return content{blocks: map[int64]*block{}} }

func (c content) clone() content { return content{c.size, maps.Clone(c.blocks)} }

// editable returns a copy of b, or zeros.
func (b *block) editable() *block {
	if b == nil {
		return new(block)
	}
	c := *b
	return &c
}

func (c content) read(p []byte, off int64) int {
	p = p[:max(0, min(int64(len(p)), c.size-off))]
	for done := 0; done < len(p); {
		at := off + int64(done)
		b := c.blocks[at/host.BlockBytes]
		if b == nil {
			b = &zeros
		}
		done += copy(p[done:], b[at%host.BlockBytes:])
	}
	return len(p)
}

// zeros is every missing block, and badSector every block that reads fail on, until it is written again.
var zeros, badSector block

func (c content) unreadable(off int64, length int) bool {
	for at := off &^ (host.BlockBytes - 1); at < min(off+int64(length), c.size); at += host.BlockBytes {
		if c.blocks[at/host.BlockBytes] == &badSector {
			return true
		}
	}
	return false
}

type inode struct {
	live, durable content
	unsynced      []edit
	refs          int // its name, and each open handle
}

// edit is a new version of a block or, if that is nil, a new size. A power cut judges each alone.
type edit struct {
	number uint64
	index  int64
	block  *block
	size   int64
}

func (e edit) apply(c *content) {
	if e.block != nil {
		c.blocks[e.index] = e.block
	} else {
		c.size = max(c.size, e.size)
	}
}

func (f *inode) change(e edit) {
	e.apply(&f.live)
	f.unsynced = append(f.unsynced, e)
}

func (f *inode) write(number uint64, p []byte, off int64) {
	for len(p) > 0 {
		index := off / host.BlockBytes
		b := f.live.blocks[index].editable()
		n := copy(b[off%host.BlockBytes:], p)
		p, off = p[n:], off+int64(n)
		f.change(edit{number: number, index: index, block: b})
		if off > f.live.size {
			f.change(edit{number: number, size: off})
		}
	}
}

// settle takes the edits up to a number off the list, and makes the survivors among them safe.
func (f *inode) settle(upTo uint64, survives func() bool) {
	for ; len(f.unsynced) > 0 && f.unsynced[0].number <= upTo; f.unsynced = f.unsynced[1:] {
		if survives() {
			f.unsynced[0].apply(&f.durable)
		}
	}
}

func (f *inode) losePower(survives func() bool) {
	f.settle(^uint64(0), survives)
	c := f.durable
	for index, b := range c.blocks {
		if inside := c.size - index*host.BlockBytes; inside <= 0 {
			delete(c.blocks, index)
		} else if inside < host.BlockBytes {
			c.blocks[index] = b.editable()
			clear(c.blocks[index][inside:])
		}
	}
	f.live = c.clone()
}
