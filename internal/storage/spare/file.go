package spare

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"syscall"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
)

// Open implements host.Disk.
func (p *Pool) Open(name string, mode host.Mode) (host.File, error) {
	switch {
	case mayLodge(name) && mode.Reading():
		return p.openReader(name, mode)
	case p.concerns(name) && blockfile.IsTemporary(name) && mode == host.Direct:
		return p.openWriter(name)
	}
	return p.Disk.Open(name, mode)
}

func (p *Pool) openReader(name string, mode host.Mode) (host.File, error) {
	var l *lodger
	var r *readers
	p.locked(func() {
		l = p.lodged[name]
		if l != nil {
			l.opened++
		} else {
			r = cmp.Or(p.readers[name], &readers{})
			r.count++
			p.readers[name] = r
		}
	})
	if l != nil {
		return p.openLodged(l, mode)
	}
	closed := sync.OnceFunc(func() { p.readerLeft(name, r) })
	f, err := p.Disk.Open(name, mode)
	if err == nil {
		return ordinaryReader{f, closed}, nil
	}
	closed()
	if p.find(name) != nil { // it has just been replaced
		return p.openReader(name, mode)
	}
	return nil, err
}

func (p *Pool) readerLeft(name string, r *readers) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r.count--
	if r.count == 0 && p.readers[name] == r {
		delete(p.readers, name)
	}
}

type ordinaryReader struct {
	host.File
	closed func()
}

func (r ordinaryReader) Close() error {
	r.closed()
	return r.File.Close()
}

// tractFiles are the open tracts of a lodged file, by number. Its methods are those that a reader or a writer lacks.
type tractFiles struct {
	numbers []int
	files   []host.File
}

func (t *tractFiles) of(number int) host.File { return t.files[slices.Index(t.numbers, number)] }

func (t *tractFiles) open(disk host.Disk, number int, mode host.Mode) error {
	if slices.Contains(t.numbers, number) {
		return nil
	}
	f, err := disk.Open(tractName(number), mode)
	if err == nil {
		t.numbers, t.files = append(t.numbers, number), append(t.files, f)
	}
	return err
}

func (t *tractFiles) each(do func(host.File) error) (err error) {
	for _, f := range t.files {
		err = errors.Join(err, do(f))
	}
	return err
}

func (t *tractFiles) Sync() error                      { return t.each(host.File.Sync) }
func (*tractFiles) ReadAt([]byte, int64) (int, error)  { return 0, errors.ErrUnsupported }
func (*tractFiles) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
func (*tractFiles) Allocate(int64) error               { return errors.ErrUnsupported }
func (*tractFiles) ReadCached([]byte, int64) int       { return 0 }
func (*tractFiles) Prefetch(int64, int)                {}

type lodgedReader struct {
	tractFiles
	extents []extent
	closed  func()
}

func (p *Pool) openLodged(l *lodger, mode host.Mode) (host.File, error) {
	r := &lodgedReader{extents: l.extents}
	r.closed = sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		l.opened--
		p.release()
	})
	for _, e := range r.extents {
		if err := r.open(p.Disk, e.Tract, mode); err != nil {
			_ = r.Close()
			if errors.Is(err, fs.ErrNotExist) {
				err = fmt.Errorf("%w: %s is missing", blockfile.ErrCorrupt, tractName(e.Tract))
			}
			return nil, err
		}
	}
	return r, nil
}

func (r *lodgedReader) ReadAt(b []byte, offset int64) (n int, _ error) {
	for _, e := range r.extents {
		if offset >= e.Bytes {
			offset -= e.Bytes
			continue
		}
		got, err := r.of(e.Tract).ReadAt(b[n:min(len(b), n+int(e.Bytes-offset))], e.Offset+offset)
		n, offset = n+got, 0
		if err != nil || n == len(b) {
			return n, err
		}
	}
	return n, io.EOF
}

func (r *lodgedReader) Size() (int64, error) { return sum(r.extents), nil }

func (r *lodgedReader) Close() error {
	r.closed()
	return r.each(host.File.Close)
}

// writer writes an ordinary file for as long as the disk has room, and then lodges it.
type writer struct {
	tractFiles
	pool     *Pool
	name     string
	written  int64
	ordinary host.File // or nil, once it is lodged
	lodger   *lodger
}

func (p *Pool) openWriter(name string) (host.File, error) {
	f, err := p.Disk.Open(name, host.Direct)
	if err != nil && !errors.Is(err, syscall.ENOSPC) {
		return nil, err
	}
	return &writer{pool: p, name: name, ordinary: f}, nil
}

func (w *writer) WriteAt(b []byte, offset int64) (n int, err error) {
	if offset != w.written || len(b)%host.BlockBytes != 0 {
		panic(fmt.Sprintf("spare: %d bytes for offset %d of %s, which has %d", len(b), offset, w.name, w.written))
	}
	defer func() { w.written += int64(n) }()
	if w.ordinary != nil {
		n, err = w.ordinary.WriteAt(b, offset)
		if !errors.Is(err, syscall.ENOSPC) {
			return n, err
		}
	}
	w.pool.enter()
	defer w.pool.leave()
	if w.pool.Free() < int64(len(b)) {
		return 0, &fs.PathError{Op: "write", Path: w.name, Err: syscall.ENOSPC}
	}
	if w.lodger == nil {
		if err := w.lodge(); err != nil {
			return 0, err
		}
	}
	for n = 0; n < len(b); {
		e := w.pool.lend(w.lodger, int64(len(b)-n))
		if err := w.open(w.pool.Disk, e.Tract, host.Buffered); err != nil { // since readers of its neighbours use the page cache
			return n, err
		}
		if _, err := w.of(e.Tract).WriteAt(b[n:n+int(e.Bytes)], e.Offset); err != nil {
			if errors.Is(err, syscall.ENOSPC) {
				w.pool.yield()
			}
			return n, err
		}
		n += int(e.Bytes)
	}
	return n, nil
}

// lodge makes what has been written so far the file's first extent.
func (w *writer) lodge() error {
	l := &lodger{}
	switch {
	case w.written > 0:
		t, err := w.pool.annex(w.name)
		if err != nil {
			return err
		}
		w.numbers, w.files = []int{t.number}, []host.File{w.ordinary}
		l.extents = []extent{{Tract: t.number, Bytes: w.written}}
	case w.ordinary != nil:
		if err := w.pool.discard(w.name); err != nil {
			return err
		}
		_ = w.ordinary.Close()
	}
	w.ordinary, w.lodger = nil, l
	w.pool.locked(func() { w.pool.setName(w.name, l) })
	return nil
}

// lend adds up to so many bytes to a file. The pool must have some free.
func (p *Pool) lend(l *lodger, bytes int64) extent {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.tracts, func(t *tract) bool { return len(p.freeIn(t)) > 0 })
	e := p.freeIn(p.tracts[i])[0]
	e.Bytes = min(e.Bytes, bytes)
	if last := len(l.extents) - 1; last >= 0 && l.extents[last].Tract == e.Tract && l.extents[last].end() == e.Offset {
		l.extents[last].Bytes += e.Bytes
	} else {
		l.extents = append(l.extents, e)
	}
	return e
}

func (w *writer) Size() (int64, error) { return w.written, nil }

func (w *writer) Sync() error {
	if w.ordinary != nil {
		return w.ordinary.Sync()
	}
	return w.tractFiles.Sync()
}

func (w *writer) Close() error {
	if w.ordinary != nil {
		return w.ordinary.Close()
	}
	return w.each(host.File.Close)
}
