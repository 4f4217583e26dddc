// Package diskguard keeps a sick disk from hanging a node's requests, and a full one from stopping the node.
//
// A read cannot be cancelled, so one that needs the disk runs on a thread of its own, into a buffer of its own, and the
// caller stops waiting after Patience. A late read proves nothing about the file, since a disk
// may only be slow, so ErrHung is not damage and no data is given up for it. What becomes of the read decides:
//
//   - If it succeeds, the next try probably will too.
//   - If it fails with EIO, which takes a drive far longer than Patience, later tries get that error at once.
//   - If it has not ended after Limit, the node fails, and the other copies take over.
//
// A request may need many files, so once one read is late the others get less time, and once
// many are late none is started. Together they keep a request waiting for 3.6 s at most.
//
// A file system that copies on write, such as btrfs or ZFS, needs free space even to overwrite space
// that was reserved. The journal and the Raft file count on such writes, so these wait for room.
// Opening a file to write or to load it waits likewise for a descriptor (descriptors.go).
package diskguard

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

const (
	// Patience is how long a caller waits for a read.
	Patience = 2 * time.Second
	// Limit is how long a read may hang before the node fails.
	Limit = 30 * time.Second
	// For waryTime after a read was late, others get shortPatience.
	shortPatience, waryTime = 100 * time.Millisecond, 5 * time.Second
	maxHung                 = 16
	bufferBytes             = 512 << 10
	fullPause               = 100 * time.Millisecond
)

// ErrHung reports a read that the disk has not answered in time.
var ErrHung = errors.New("the disk does not answer")

// Guard is a Host whose Disk is guarded. Reads wait without limit until Arm, since loading has no deadline.
type Guard struct {
	host.Host
	// MakeRoom, if set, is called while the disk is too full to overwrite a file.
	MakeRoom func()

	log     *slog.Logger
	fail    func(error)
	stopped func() bool
	armed   atomic.Bool

	mu        rank.Mutex[rank.Leaf]
	late      map[call]*attempt // those that still hang, or ended in EIO
	hung      int
	waryUntil host.Instant

	// How many calls wait for a descriptor, and since when some have.
	wanting      int
	wantingSince host.Instant
}

// call identifies a read. Those who try again ask for the same offset.
type call struct {
	name   string
	offset int64 // -1 for opening the file
}

// attempt is one call on its thread. The guard's lock guards it.
type attempt struct {
	err              error
	ended, abandoned bool
}

// New guards h. Writes stop waiting for room once stopped returns true.
func New(h host.Host, log *slog.Logger, fail func(error), stopped func() bool) *Guard {
	return &Guard{Host: h, log: log, fail: fail, stopped: stopped, late: map[call]*attempt{}}
}

// Arm puts a deadline on reading the files that are opened from now on.
func (g *Guard) Arm() { g.armed.Store(true) }

// Disk implements host.Host.
func (g *Guard) Disk() host.Disk { return disk{g.Host.Disk(), g} }

// admit returns how long to wait for a call, or why not to make it.
func (g *Guard) admit(c call) (time.Duration, error) {
	now := g.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	switch earlier := g.late[c]; {
	case earlier != nil:
		return 0, earlier.err
	case g.hung >= maxHung:
		return 0, ErrHung
	case now < g.waryUntil:
		return shortPatience, nil
	}
	return Patience, nil
}

// run calls do on another thread. If that ends too late, the thread calls cleanUp after it.
func (g *Guard) run(c call, do func() error, cleanUp func()) (ran bool, err error) {
	patience, err := g.admit(c)
	if err != nil {
		return false, err
	}
	a, done := &attempt{err: ErrHung}, g.NewSignal()
	g.Go(func() {
		if abandoned := g.end(c, a, do()); abandoned {
			cleanUp()
		}
		done.Notify()
	})
	// It waits in two parts, so that if the whole process is paused during the first, the read still gets some time.
	_ = done.Wait(patience-patience/8) || done.Wait(patience/8)
	if !g.abandon(c, a) {
		return true, a.err
	}
	g.log.Error("the disk does not answer a read", "file", c.name, "waited", patience)
	g.Go(func() {
		for range Limit / time.Second {
			if done.Wait(time.Second) {
				return
			}
		}
		g.fail(fmt.Errorf("read %s: %w after %v", c.name, ErrHung, Limit))
	})
	return false, ErrHung
}

func (g *Guard) end(c call, a *attempt, err error) (abandoned bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if a.err, a.ended = err, true; a.abandoned {
		if g.hung--; g.late[c] == a && !errors.Is(err, syscall.EIO) {
			delete(g.late, c)
		}
	}
	return a.abandoned
}

func (g *Guard) abandon(c call, a *attempt) bool {
	now := g.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if !a.ended {
		a.abandoned, g.late[c], g.hung, g.waryUntil = true, a, g.hung+1, now.Add(waryTime)
	}
	return a.abandoned
}

// forget drops what is known of a name, which now stands for another file or none.
func (g *Guard) forget(name string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.late, func(c call, _ *attempt) bool { return c.name == name })
}

type disk struct {
	host.Disk
	guard *Guard
}

func (d disk) Open(name string, mode host.Mode) (host.File, error) {
	if !mode.Reading() {
		return d.openWriter(name, mode)
	} else if !d.guard.armed.Load() {
		return d.openPatiently(name, mode)
	}
	var f host.File
	ran, err := d.guard.run(call{name, -1}, func() (err error) { f, err = d.Disk.Open(name, mode); return err }, func() {
		if f != nil {
			_ = f.Close()
		}
	})
	if !ran {
		err = &fs.PathError{Op: "open", Path: name, Err: err}
	}
	if err != nil {
		return nil, err
	}
	return reader{f, d.guard, name}, nil
}

func (d disk) Rename(from, to string) error {
	defer d.guard.forget(to)
	return d.Disk.Rename(from, to)
}

func (d disk) Remove(name string) error {
	defer d.guard.forget(name)
	return d.Disk.Remove(name)
}

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

type reader struct {
	host.File
	guard *Guard
	name  string
}

func (r reader) ReadAt(p []byte, offset int64) (n int, err error) {
	for n = r.ReadCached(p, offset); n < len(p) && err == nil; {
		var got int
		got, err = r.readPart(p[n:min(len(p), n+bufferBytes)], offset+int64(n))
		n += got
	}
	return n, err
}

// readPart leaves its buffer to the collector if the read is late, since the kernel may yet write to it.
func (r reader) readPart(p []byte, offset int64) (int, error) {
	var n int
	buf, size := buffers.Get().(*[bufferBytes]byte), len(p)
	ran, err := r.guard.run(call{r.name, offset}, func() (err error) { n, err = r.File.ReadAt(buf[:size], offset); return err }, func() {})
	if !ran {
		return 0, err
	}
	defer buffers.Put(buf)
	return copy(p, buf[:n]), err
}

// Close does not wait, since closing can hang too.
func (r reader) Close() error {
	r.guard.Go(func() { _ = r.File.Close() })
	return nil
}

type writer struct {
	host.File
	guard *Guard
	name  string
	// reserved is the room that the file's user counts on, even if damage has since cut the file short.
	reserved atomic.Int64
}

func (d disk) openWriter(name string, mode host.Mode) (host.File, error) {
	f, err := d.openPatiently(name, mode)
	if err != nil {
		return nil, err
	}
	size, err := f.Size()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	w := &writer{File: f, guard: d.guard, name: name}
	w.reserved.Store(size)
	return w, nil
}

func (w *writer) Allocate(size int64) error {
	err := w.File.Allocate(size)
	if err == nil {
		w.reserved.Store(max(size, w.reserved.Load()))
	}
	return err
}

func (w *writer) WriteAt(p []byte, offset int64) (int, error) {
	for first := true; ; first = false {
		n, err := w.File.WriteAt(p, offset)
		if !errors.Is(err, syscall.ENOSPC) || w.guard.stopped() || offset+int64(len(p)) > w.reserved.Load() {
			return n, err
		}
		if w.guard.MakeRoom != nil {
			w.guard.MakeRoom()
		}
		if first {
			w.guard.log.Error("the disk is too full to overwrite a file, so waiting for room", "file", w.name)
		}
		w.guard.Sleep(fullPause)
	}
}
