package importer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// spoolFileBytes is how much one of a spool's files holds. Each is freed once it has been read.
const spoolFileBytes = 64 << 20

// A spool is a pipe that keeps what is unread on disk. A primary holds in its own memory whatever a replica has not
// taken, and drops the replica past a limit. So an import takes everything at once, however slowly the cluster does.
type spool struct {
	mu            sync.Mutex
	changed       sync.Cond
	files         []*os.File // which have no names; the first is being read
	read, written int64
	woken         bool
	err           error // that ended the writing
}

// errSpool marks a failure of the disk, which a new link would not mend.
var errSpool = errors.New("cannot keep the source's data in TMPDIR")

// newSpool drains r until that fails. The reader then gets the same error, after all the bytes before it.
func newSpool(r io.Reader) *spool {
	s := new(spool)
	s.changed.L = &s.mu
	go func() {
		for buf := make([]byte, 256<<10); ; {
			n, err := r.Read(buf)
			if s.add(buf[:n], err) != nil {
				return
			}
		}
	}()
	return s
}

// add returns the error that has ended the writing, if any has.
func (s *spool) add(b []byte, last error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.changed.Signal()
	for s.err == nil && len(b) > 0 {
		n := min(int64(len(b)), spoolFileBytes-s.written%spoolFileBytes)
		if err := s.write(b[:n]); err != nil {
			s.err = fmt.Errorf("%w: %w", errSpool, err)
		}
		b = b[n:]
	}
	s.err = cmp.Or(s.err, last)
	return s.err
}

func (s *spool) write(b []byte) error {
	if s.written%spoolFileBytes == 0 {
		file, err := os.CreateTemp("", "baton-import-")
		if err != nil {
			return err
		}
		s.files = append(s.files, file)
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	n, err := s.files[len(s.files)-1].Write(b)
	s.written += int64(n)
	return err
}

func (s *spool) Read(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.read == s.written {
		if s.err != nil {
			return 0, s.err
		}
		if s.woken {
			s.woken = false
			return 0, nil
		}
		s.changed.Wait()
	}
	at := s.read % spoolFileBytes
	n, err := s.files[0].ReadAt(b[:min(int64(len(b)), s.written-s.read, spoolFileBytes-at)], at)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errSpool, err)
	}
	if s.read += int64(n); s.read%spoolFileBytes == 0 {
		s.files[0].Close()
		s.files = s.files[1:]
	}
	return n, nil
}

// wake makes the next Read that would wait return no bytes instead.
func (s *spool) wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.woken = true
	s.changed.Signal()
}

func (s *spool) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, file := range s.files {
		file.Close()
	}
	s.files, s.read, s.err = nil, s.written, os.ErrClosed
}
