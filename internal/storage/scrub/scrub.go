// Package scrub finds damage before a restart or a consumer needs the bytes. While a node runs, it has
// every key in memory and its peers have its history, so any one file can be mended. Damage
// that nobody reads would add up instead, on every node, until a restart found no whole copy.
//
// A pass reads each file once, past the page cache. The owners of the files know how to check and
// mend them. This package paces them, and keeps the tally of damage, whoever comes across it.
package scrub

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/storage/blockfile"
)

const (
	// BytesPerSecond is the pace of a pass that nobody waits for.
	BytesPerSecond = 16 << 20
	// DefaultRest is the least time between passes, and before the first.
	DefaultRest = time.Minute
	// restRatio is how many times as long as a pass the rest after it is, so that the mean pace is 2 MiB a second.
	restRatio = 7
)

// Files is some of a folder's files.
type Files interface {
	// Scrub reads them from the pass's disk, tells it of each, and starts to mend what is damaged.
	Scrub(*Pass)
	// Mending reports whether any is known to be damaged, and not yet mended.
	Mending() bool
}

// Result is the outcome of a pass.
type Result struct {
	Files, Bytes int64
	// Damaged files are being mended. Unread ones could not be checked.
	Damaged, Unread []string
}

// Scrubber is safe for concurrent use, once all its Files are added.
type Scrubber struct {
	host    host.Host
	log     *slog.Logger
	wake    host.Signal
	files   []Files
	stopped atomic.Bool

	mu rank.Mutex[rank.Leaf]
	// Passes are numbered from a random start, so that a number from before a restart is not mistaken.
	first, started, ended, wanted uint64
	last                          Result
	damaged                       map[string]bool // not seen whole since
	found                         int64
	read                          atomic.Int64
}

// New returns a Scrubber with no files.
func New(h host.Host, log *slog.Logger) *Scrubber {
	first := h.Random() >> 12 // JSON's readers may keep only 53 bits
	return &Scrubber{host: h, log: log, wake: h.NewSignal(), first: first, started: first, ended: first, damaged: map[string]bool{}}
}

// Add adds files to every pass. Call it before Run. A nil Scrubber ignores it.
func (s *Scrubber) Add(f Files) {
	if s != nil {
		s.files = append(s.files, f)
	}
}

// Found logs and counts a damaged file, which err names as blockfile.ReadError does. A nil Scrubber ignores it.
func (s *Scrubber) Found(err error) {
	if s == nil {
		return
	}
	name := "unknown"
	if named, ok := errors.AsType[*fs.PathError](err); ok {
		name = named.Path
	}
	s.mu.Lock()
	known := s.damaged[name]
	if !known {
		s.damaged[name], s.found = true, s.found+1
	}
	s.mu.Unlock()
	if !known {
		s.log.Error("a file is damaged", "file", name, "error", err)
	}
}

// Counts returns how many files have been found damaged, how many passes have ended, and how many bytes passes have read.
func (s *Scrubber) Counts() (damaged, passes, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.found, int64(s.ended - s.first), s.read.Load()
}

// Mending reports whether any damage that is known has yet to be mended.
func (s *Scrubber) Mending() bool { return slices.ContainsFunc(s.files, Files.Mending) }

// Hurry asks for a pass at full speed that begins after the call, and returns its number. Given that number
// again, it asks for nothing more, and returns the result of that pass or a later one, once there is one.
func (s *Scrubber) Hurry(pass uint64) (uint64, *Result) {
	defer s.wake.Notify()
	s.mu.Lock()
	defer s.mu.Unlock()
	if pass <= s.first || pass > s.wanted {
		pass, s.wanted = s.started+1, s.started+1
	}
	if pass > s.ended {
		return pass, nil
	}
	return pass, new(s.last)
}

func (s *Scrubber) hurried() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wanted > s.ended
}

// Run makes passes until Stop, resting at least so long before each.
func (s *Scrubber) Run(rest time.Duration) {
	for took := time.Duration(0); ; {
		s.sleepUntil(s.host.Now().Add(max(rest, restRatio*took)))
		if s.stopped.Load() {
			return
		}
		took = s.pass()
	}
}

// sleepUntil returns early if somebody waits for a pass.
func (s *Scrubber) sleepUntil(due host.Instant) {
	for now := s.host.Now(); now < due && !s.hurried() && !s.stopped.Load(); now = s.host.Now() {
		s.wake.Wait(due.Sub(now))
	}
}

// Stop ends Run, soon.
func (s *Scrubber) Stop() {
	s.stopped.Store(true)
	s.wake.Notify()
}

func (s *Scrubber) pass() (took time.Duration) {
	s.mu.Lock()
	s.started++
	// What was found before has been mended by now, or this pass finds it again.
	stale := maps.Clone(s.damaged)
	s.mu.Unlock()
	began := s.host.Now()
	p := &Pass{scrubber: s, due: began}
	p.Disk = pacedDisk{s.host.Disk(), p}
	for _, f := range s.files {
		f.Scrub(p)
	}
	s.log.Debug("scrubbed the folder", "files", p.result.Files, "bytes", p.result.Bytes, "damaged", len(p.result.Damaged))
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.damaged, func(name string, _ bool) bool { return stale[name] && !slices.Contains(p.result.Damaged, name) })
	s.ended, s.last = s.started, p.result
	return s.host.Now().Sub(began)
}

// Pass is one reading of all the files.
type Pass struct {
	// Disk is the folder, for reading only. It is paced, and passes by the page cache.
	Disk host.Disk

	scrubber *Scrubber
	due      host.Instant // when the bytes read so far should have been
	result   Result
}

// Stopped reports that the node is stopping.
func (p *Pass) Stopped() bool { return p.scrubber.stopped.Load() }

// Checked takes the outcome of reading a file, and reports whether the file is damaged.
func (p *Pass) Checked(name string, err error) (damaged bool) {
	p.result.Files++
	switch {
	case blockfile.Damaged(err):
		p.scrubber.Found(err)
		p.result.Damaged = append(p.result.Damaged, name)
		return true
	case err != nil:
		p.scrubber.log.Warn("cannot scrub a file", "file", name, "error", err)
		p.result.Unread = append(p.result.Unread, name)
	}
	return false
}

type pacedDisk struct {
	host.Disk
	pass *Pass
}

func (d pacedDisk) Open(name string, _ host.Mode) (host.File, error) {
	f, err := d.Disk.Open(name, host.Uncached)
	if err != nil {
		return nil, err
	}
	return pacedFile{f, d.pass}, nil
}

type pacedFile struct {
	host.File
	pass *Pass
}

func (f pacedFile) ReadAt(b []byte, offset int64) (int, error) {
	const slack = 20 * time.Millisecond // so that it neither sleeps for each small read, nor makes up for a delay in a burst
	p, s := f.pass, f.pass.scrubber
	if now := s.host.Now(); s.hurried() || p.due < now {
		p.due = now
	} else if p.due.Sub(now) > slack {
		s.sleepUntil(p.due)
	}
	n, err := f.File.ReadAt(b, offset)
	p.due, p.result.Bytes = p.due.Add(time.Duration(n)*time.Second/BytesPerSecond), p.result.Bytes+int64(n)
	s.read.Add(int64(n))
	return n, err
}
