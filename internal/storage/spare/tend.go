package spare

// These calls are for one thread.

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"syscall"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
)

const (
	stepBytes = 1 << 20
	// tractShare is the part of the target, one in so many, to which a tract grows. The pool shrinks by whole tracts.
	tractShare = 8
)

// Hold brings the pool's free room to at least target, and not much over target+slack, as far as the disk has room.
func (p *Pool) Hold(target, slack int64) error {
	p.enter()
	defer p.leave()
	if p.yielded {
		free, _, err := p.Space()
		if p.yielded = err != nil || free < 2*(target+slack); p.yielded {
			target = 0
		}
	}
	p.target = target
	if err := p.shrink(); err != nil || p.Free() >= target {
		return err
	}
	if p.list.made != [2]bool{true, true} {
		if err := p.relist("", nil); err != nil {
			return err
		}
	}
	free, _, err := p.Space()
	more := min(target+slack-p.Free(), free-free/64) &^ (host.BlockBytes - 1) // the file system needs a little for itself
	for most := int64(host.RoundUp(int(target/tractShare + 1))); more > 0 && err == nil; {
		if n := len(p.tracts); n == 0 || p.tracts[n-1].bytes >= most || p.tracts[n-1].former != nil {
			p.locked(func() { p.tracts = append(p.tracts, &tract{number: p.list.newTract()}) })
		}
		t := p.tracts[len(p.tracts)-1]
		step := min(more, most-t.bytes)
		more, err = more-step, p.grow(t, step)
	}
	return err
}

// Yield frees the pool's room, since the disk was too full to overwrite a file. Any thread may call it.
func (p *Pool) Yield() {
	p.enter()
	defer p.leave()
	p.yield()
}

func (p *Pool) yield() {
	p.yielded, p.target = true, 0
	_ = p.shrink() // Hold tries again, and reports a failure
}

func (p *Pool) grow(t *tract, by int64) error {
	f, err := p.Disk.Open(tractName(t.number), host.Buffered)
	if err != nil {
		return err
	}
	err = errors.Join(f.Allocate(t.bytes+by), f.Close())
	if err == nil {
		p.locked(func() { t.bytes += by })
	}
	return err
}

// shrink removes the unused tracts that the pool can do without, largest first.
func (p *Pool) shrink() error {
	surplus := p.Free() - p.target
	for _, t := range slices.SortedStableFunc(slices.Values(p.tracts), func(a, b *tract) int { return cmp.Compare(b.bytes, a.bytes) }) {
		if t.bytes > max(surplus, 0) || sum(p.freeExtents(t)) < t.bytes {
			continue
		}
		if err := unlessMissing(p.Disk.Remove(tractName(t.number))); err != nil {
			return err
		}
		surplus -= t.bytes
		p.locked(func() { p.tracts = slices.DeleteFunc(p.tracts, func(other *tract) bool { return other == t }) })
	}
	return nil
}

func (p *Pool) freeExtents(t *tract) []extent {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.freeIn(t)
}

// Distrust rewrites the list, and has the next Wipe read every tract. No scrub reads either, so this is what mends the
// one, and rids the others of any bytes that damage has put there.
func (p *Pool) Distrust() error {
	p.enter()
	defer p.leave()
	p.locked(func() {
		for _, t := range p.tracts {
			t.dirty = true
		}
	})
	p.list.wiped = [2]bool{}
	return p.relist("", nil)
}

// Wipe zeroes the free room that may hold the bytes of earlier files.
func (p *Pool) Wipe() (err error) {
	var dirty []*tract
	p.locked(func() {
		for _, t := range p.tracts {
			if t.dirty && !t.awaitsReaders() {
				t.dirty, dirty = false, append(dirty, t)
			}
		}
	})
	for _, t := range dirty {
		if failure := p.wipe(t); failure != nil {
			p.locked(func() { t.dirty = true })
			err = cmp.Or(err, failure)
		}
	}
	return err
}

func (p *Pool) wipe(t *tract) error {
	f, err := p.Disk.Open(tractName(t.number), host.Direct)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size() // which damage may have changed
	if err != nil {
		return err
	}
	size = int64(host.RoundUp(int(size)))
	p.enter()
	p.locked(func() { t.bytes = size })
	p.leave()
	buf := host.AlignedBuffer(int(min(size, stepBytes)))
	for at := int64(0); at < size; at += stepBytes {
		if err := p.wipeStep(t, f, at, buf); err != nil {
			return err
		}
	}
	return f.Sync()
}

// wipeStep reads before it writes, since most of the room has never been used. Only a write holds others up.
func (p *Pool) wipeStep(t *tract, f host.File, at int64, buf []byte) error {
	eachFree := func(do func(part []byte, offset int64) error) error {
		for _, e := range p.freeExtents(t) {
			if from, to := max(e.Offset, at), min(e.end(), at+stepBytes); from < to {
				if err := do(buf[:to-from], from); err != nil {
					return err
				}
			}
		}
		return nil
	}
	zeros := true
	err := eachFree(func(part []byte, offset int64) error {
		_, err := f.ReadAt(part, offset)
		zeros = zeros && err == nil && bytes.Count(part, []byte{0}) == len(part)
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
			return nil
		}
		return err
	})
	if err != nil || zeros {
		return err
	}
	p.enter()
	defer p.leave()
	return eachFree(func(part []byte, offset int64) error {
		clear(part)
		_, err := f.WriteAt(part, offset)
		return err
	})
}

// MoveOut makes ordinary files of the lodged ones for which the disk has room, with margin bytes to spare.
func (p *Pool) MoveOut(margin int64) error {
	var lodged map[string]*lodger
	p.locked(func() { lodged = maps.Clone(p.lodged) })
	for _, name := range slices.Sorted(maps.Keys(lodged)) {
		if blockfile.IsTemporary(name) {
			continue
		}
		free, _, err := p.Space()
		if err == nil && free >= sum(lodged[name].extents)+margin {
			err = p.moveOut(name, lodged[name])
		}
		if err != nil && !blockfile.Damaged(err) { // a scrub will find that, and have the file replaced
			return err
		}
	}
	return nil
}

func (p *Pool) moveOut(name string, l *lodger) error {
	const temp = "spare-moved.tmp"
	defer func() { _ = p.Disk.Remove(temp) }()
	if err := p.copyFile(name, temp); err != nil {
		return err
	}
	p.enter()
	defer p.leave()
	if p.lodged[name] != l {
		return nil
	}
	return p.rename(temp, name)
}

func (p *Pool) copyFile(name, temp string) error {
	from, err := p.Open(name, host.ReadOnly)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := p.Disk.Open(temp, host.Direct)
	if err != nil {
		return err
	}
	defer to.Close()
	size, err := from.Size()
	buf := host.AlignedBuffer(int(min(size, stepBytes)))
	for at := int64(0); at < size && err == nil; at += stepBytes {
		part := buf[:min(size-at, stepBytes)]
		if _, err := from.ReadAt(part, at); errors.Is(err, io.EOF) {
			return blockfile.ErrCorrupt
		} else if err != nil {
			return blockfile.Classify(err)
		}
		_, err = to.WriteAt(part, at)
	}
	return cmp.Or(err, to.Sync())
}
