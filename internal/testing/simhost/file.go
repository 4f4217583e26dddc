package simhost

import (
	"cmp"
	"io"
	"io/fs"
	"syscall"
	"time"
	"unsafe"

	"example.com/baton/internal/platform/host"
)

// folder is the disk as a process sees it.
type folder struct {
	process *Process
	disk    *Disk
}

// Disk implements host.Host.
func (p *Process) Disk() host.Disk { return folder{p, p.machine.disk} }

// half waits for half of a call's time. A call takes effect between its halves,
// so a crash can fall before that, or after it with the caller none the wiser.
func (f folder) half(latency time.Duration) {
	p, d, w := f.process, f.disk, f.process.world
	p.delay(1 + latency/4 + w.upTo(latency/2))
	for w.now < d.stalledUntil {
		p.park(&d.stalled, d.stalledUntil)
	}
}

// do runs a call's effect between its halves, and names the file in its error.
func (f folder) do(op, name string, latency time.Duration, effect func() error) error {
	f.half(latency)
	err := effect()
	f.half(latency)
	if err != nil {
		return &fs.PathError{Op: op, Path: name, Err: err}
	}
	return nil
}

func (d *Disk) rename(from, to string, file *inode) {
	d.changes++
	r := renaming{d.changes, from, to, file, d.live[to]}
	r.apply(d.live)
	d.unsynced = append(d.unsynced, r)
	if r.replaced != nil {
		d.unref(r.replaced)
	}
	if to == "" {
		d.unref(file)
	}
}

func (f folder) Open(name string, mode host.Mode) (host.File, error) {
	d := f.disk
	opened := &file{folder: f, name: name, mode: mode}
	err := f.do("open", name, d.Latency, func() error {
		if d.live[name] == nil {
			if mode.Reading() || name == "" {
				return syscall.ENOENT
			}
			d.rename("", name, &inode{live: newContent(), durable: newContent(), refs: 1})
		}
		opened.inode = d.live[name]
		opened.inode.refs++
		return nil
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (f folder) Rename(from, to string) error { return f.relink("rename", from, to) }

func (f folder) Remove(name string) error {
	if f.disk.RemoveLatency > 0 {
		f.process.Sleep(f.disk.RemoveLatency)
	}
	return f.relink("remove", name, "")
}

func (f folder) relink(op, from, to string) error {
	d := f.disk
	return f.do(op, from, d.Latency, func() error {
		if d.live[from] == nil {
			return syscall.ENOENT
		}
		if from != to {
			d.rename(from, to, d.live[from])
		}
		return nil
	})
}

func (f folder) List() ([]string, error) {
	f.half(f.disk.Latency)
	return f.disk.Files(), nil
}

func (f folder) Sync() error {
	d := f.disk
	upTo := d.changes
	return f.do("sync", ".", d.SyncLatency+d.FolderSyncLatency, func() error {
		if countDown(&d.FailSyncs) {
			return syscall.EIO
		}
		for ; len(d.unsynced) > 0 && d.unsynced[0].number <= upTo; d.unsynced = d.unsynced[1:] {
			d.unsynced[0].apply(d.durable)
		}
		return nil
	})
}

func (f folder) Space() (free, total int64, err error) {
	f.process.block()
	return f.disk.free(), f.disk.Capacity, nil
}

func countDown(faults *int) bool {
	if *faults <= 0 {
		return false
	}
	*faults--
	return true
}

type file struct {
	folder folder
	name   string
	mode   host.Mode
	inode  *inode // nil once closed
}

func (f *file) do(op string, latency time.Duration, effect func() error) error {
	return f.folder.do(op, f.name, latency, func() error {
		if f.inode == nil {
			return fs.ErrClosed
		}
		return effect()
	})
}

func (f *file) misplaced(p []byte, off int64) bool {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(p)))
	return off < 0 || f.mode == host.Direct && len(p) > 0 && (address|uintptr(len(p))|uintptr(off))%host.BlockBytes != 0
}

func (f *file) ReadAt(p []byte, off int64) (n int, err error) {
	inode := f.inode // a read that has begun outlives Close
	for d, process := f.folder.disk, f.folder.process; process.world.now < d.readsHangUntil; {
		process.park(&d.stalled, d.readsHangUntil)
	}
	err = f.folder.do("read", f.name, f.folder.disk.Latency, func() error {
		switch {
		case inode == nil:
			return fs.ErrClosed
		case f.misplaced(p, off):
			return syscall.EINVAL
		case inode.live.unreadable(off, len(p)):
			return syscall.EIO
		}
		n = inode.live.read(p, off)
		return nil
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// WriteAt sometimes writes in two steps, so that a kill or a reader can come between blocks.
func (f *file) WriteAt(p []byte, off int64) (n int, err error) {
	d, w := f.folder.disk, f.folder.process.world
	w.traceBytes(p)
	// blocksOf rounds a length down to where a block begins.
	blocksOf := func(length int64) int { return int(max(0, (off+length)&^(host.BlockBytes-1)-off)) }
	writeTo := func(end int) error {
		var err error
		if room := wholeBlocks(f.inode.live.size) + d.free() - off; int64(end) > room {
			end, err = max(n, int(room)), syscall.ENOSPC
		}
		f.change(func(number uint64) { f.inode.write(number, p[n:end], off+int64(n)) })
		n = end
		return err
	}
	err = f.do("write", d.Latency, func() error {
		switch part := blocksOf(w.dice.Int64N(int64(max(len(p), 1)))); {
		case f.mode.Reading():
			return syscall.EBADF
		case f.misplaced(p, off):
			return syscall.EINVAL
		case len(p) == 0:
			return nil
		case d.CopyOnWrite && int64(len(p)) > d.free():
			return syscall.ENOSPC
		case countDown(&d.FailWrites):
			return cmp.Or(writeTo(part), error(syscall.EIO))
		case part > 0 && w.chance(0.25):
			if err := writeTo(part); err != nil {
				return err
			}
			if f.folder.half(d.Latency); f.inode == nil {
				return fs.ErrClosed
			}
		}
		return writeTo(len(p))
	})
	return n, err
}

// change numbers an edit, and charges for the blocks that it adds.
func (f *file) change(edit func(number uint64)) {
	d := f.folder.disk
	before := wholeBlocks(f.inode.live.size)
	d.changes++
	edit(d.changes)
	d.used += wholeBlocks(f.inode.live.size) - before
}

func (f *file) Size() (size int64, err error) {
	err = f.do("stat", 0, func() error {
		size = f.inode.live.size
		return nil
	})
	return size, err
}

// ReadCached reads nothing, since there is no page cache.
func (f *file) ReadCached([]byte, int64) int { return 0 }

// Prefetch does nothing, since there is no page cache.
func (f *file) Prefetch(int64, int) {}

func (f *file) Allocate(size int64) error {
	d := f.folder.disk
	return f.do("allocate", d.Latency, func() error {
		switch {
		case f.mode.Reading():
			return syscall.EBADF
		case size > wholeBlocks(f.inode.live.size)+d.free():
			return syscall.ENOSPC
		}
		f.change(func(number uint64) { f.inode.change(edit{number: number, size: size}) })
		return nil
	})
}

func (f *file) Sync() error {
	d := f.folder.disk
	upTo := d.changes
	return f.do("sync", d.SyncLatency, func() error {
		if countDown(&d.FailSyncs) {
			f.inode.settle(upTo, f.folder.process.world.survivors())
			return syscall.EIO
		}
		f.inode.settle(upTo, func() bool { return true })
		return nil
	})
}

func (f *file) Close() error {
	return f.do("close", 0, func() error {
		f.folder.disk.unref(f.inode)
		f.inode = nil
		return nil
	})
}
