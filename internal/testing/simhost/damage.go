package simhost

import (
	"bytes"
	"maps"
	"slices"

	"example.com/baton/internal/platform/host"
)

// Lose makes a file disappear for good, as a repair of the file system might. That syncs the folder.
func (d *Disk) Lose(name string) {
	if f := d.live[name]; f != nil {
		d.unref(f)
		delete(d.live, name)
		d.durable, d.unsynced = maps.Clone(d.live), nil
	}
}

// Replace puts a file of an image, of this disk or another, under a name, as mv would:
// whoever has the old file open keeps that. It syncs the folder.
func (d *Disk) Replace(name string, image Image, from string) {
	d.Lose(name)
	c := image.files[from]
	d.live[name] = &inode{live: c.clone(), durable: c.clone(), refs: 1}
	d.used += wholeBlocks(c.size)
	d.durable, d.unsynced = maps.Clone(d.live), nil
}

// Files returns the names of the image's files in order.
func (i Image) Files() []string { return slices.Sorted(maps.Keys(i.files)) }

// Read returns a file's bytes up to the last that is not zero.
func (i Image) Read(name string) []byte {
	c := i.files[name]
	var end int64
	for index := range c.blocks {
		end = max(end, (index+1)*host.BlockBytes)
	}
	b := make([]byte, min(end, c.size))
	c.read(b, 0)
	return bytes.TrimRight(b, "\x00")
}

// AnyOffset returns a random offset in a block of the file that has been written, or -1 if there is no such block.
func (d *Disk) AnyOffset(name string) int64 {
	f, dice := d.live[name], d.machine.world.dice
	if f == nil || len(f.live.blocks) == 0 {
		return -1
	}
	start := slices.Sorted(maps.Keys(f.live.blocks))[dice.IntN(len(f.live.blocks))] * host.BlockBytes
	return start + dice.Int64N(min(host.BlockBytes, f.live.size-start))
}

// FlipBit flips a bit at AnyOffset, which it returns.
func (d *Disk) FlipBit(name string) int64 {
	offset := d.AnyOffset(name)
	d.Flip(name, offset)
	return offset
}

// Flip flips a random bit of a byte. Like the next three, it does nothing if the offset is -1.
func (d *Disk) Flip(name string, offset int64) {
	if offset < 0 {
		return
	}
	mask := byte(1) << d.machine.world.dice.IntN(8)
	d.live[name].spoil(offset, func(b *block) *block {
		if b != &badSector {
			b = b.editable()
			b[offset%host.BlockBytes] ^= mask
		}
		return b
	})
}

// Zero clears the block that holds an offset.
func (d *Disk) Zero(name string, offset int64) {
	if offset >= 0 {
		d.live[name].spoil(offset, func(*block) *block { return new(block) })
	}
}

// BreakSector makes reads of the block that holds an offset fail with EIO, until the block is written again.
func (d *Disk) BreakSector(name string, offset int64) {
	if offset >= 0 {
		d.live[name].spoil(offset, func(*block) *block { return &badSector })
	}
}

// Truncate cuts a file short at an offset. That syncs the file.
func (d *Disk) Truncate(name string, offset int64) {
	if offset < 0 {
		return
	}
	f := d.live[name]
	d.used -= wholeBlocks(f.live.size) - wholeBlocks(offset)
	f.durable, f.unsynced = content{offset, f.live.blocks}, nil
	f.losePower(nil)
}

// spoil changes the block that holds an offset, in every version.
func (f *inode) spoil(offset int64, change func(*block) *block) {
	index := offset / host.BlockBytes
	for _, c := range []content{f.live, f.durable} {
		if b := c.blocks[index]; b != nil {
			c.blocks[index] = change(b)
		}
	}
	for i, e := range f.unsynced {
		if e.block != nil && e.index == index {
			f.unsynced[i].block = change(e.block)
		}
	}
}
