package orphans

import (
	"bytes"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"example.com/baton/internal/platform/host"
)

// A shadow is a folder whose changes stay in memory. Opening a node's folder tidies it in many small ways, and a tool
// must leave as it is what may be the last copy of something.
type shadow struct {
	below host.Disk
	mu    sync.Mutex
	files map[string]*shadowFile
}

type shadowedHost struct {
	host.Host
	disk *shadow
}

func (h shadowedHost) Disk() host.Disk { return h.disk }

type shadowFile struct {
	stored  string // its name below, until it is written
	content []byte // from then on
}

func newShadow(below host.Disk) (*shadow, error) {
	s := &shadow{below: below, files: map[string]*shadowFile{}}
	names, err := below.List()
	for _, name := range names {
		s.files[name] = &shadowFile{stored: name}
	}
	return s, err
}

func (s *shadow) Open(name string, mode host.Mode) (_ host.File, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files[name] == nil {
		if mode != host.Buffered && mode != host.Direct {
			return nil, fs.ErrNotExist
		}
		s.files[name] = new(shadowFile)
	}
	f := &openShadow{shadowFile: s.files[name], mu: &s.mu}
	if f.stored != "" {
		if f.below, err = s.below.Open(f.stored, host.ReadOnly); err != nil {
			return nil, err
		}
	}
	return f, nil
}

func (s *shadow) Rename(from, to string) error {
	return s.take(from, func(f *shadowFile) { s.files[to] = f })
}

func (s *shadow) Remove(name string) error { return s.take(name, func(*shadowFile) {}) }

func (s *shadow) take(name string, then func(*shadowFile)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.files[name]
	if f == nil {
		return fs.ErrNotExist
	}
	delete(s.files, name)
	then(f)
	return nil
}

func (s *shadow) List() ([]string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.files)), nil
}

func (*shadow) Sync() error { return nil }

func (s *shadow) Space() (free, total int64, err error) { return s.below.Space() }

type openShadow struct {
	*shadowFile
	mu    *sync.Mutex
	below host.File // or nil
}

func (f *openShadow) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stored != "" {
		return f.below.ReadAt(p, offset)
	}
	return bytes.NewReader(f.content).ReadAt(p, offset)
}

func (f *openShadow) Size() (int64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stored != "" {
		return f.below.Size()
	}
	return int64(len(f.content)), nil
}

func (f *openShadow) WriteAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stored != "" {
		size, err := f.below.Size()
		if f.content = make([]byte, size); err == nil && size > 0 {
			_, err = f.below.ReadAt(f.content, 0)
		}
		if err != nil {
			return 0, err
		}
		f.stored = ""
	}
	f.content = append(f.content, make([]byte, max(0, int(offset)+len(p)-len(f.content)))...)
	return copy(f.content[offset:], p), nil
}

func (f *openShadow) Allocate(size int64) error {
	if has, err := f.Size(); err != nil || has >= size {
		return err
	}
	_, err := f.WriteAt(nil, size)
	return err
}

func (f *openShadow) Close() error {
	if f.below == nil {
		return nil
	}
	return f.below.Close()
}

func (*openShadow) ReadCached([]byte, int64) int { return 0 }

func (*openShadow) Prefetch(int64, int) {}

func (*openShadow) Sync() error { return nil }
