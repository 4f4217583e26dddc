package inside

import (
	"errors"

	"example.com/baton/internal/platform/rank"
)

// seat holds a gateway inside the node, which starts when it is first needed.
type seat[T interface{ Stop() }] struct {
	mu               rank.Mutex[rank.Connections]
	occupant         T
	started, stopped bool
}

func (s *seat[T]) get(start func() (T, error)) (_ T, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.started:
	case s.stopped:
		err = errors.New("the node is stopping")
	default:
		s.occupant, err = start()
		s.started = err == nil
	}
	return s.occupant, err
}

func (s *seat[T]) stop() {
	s.mu.Lock()
	s.stopped = true
	started := s.started
	s.mu.Unlock()
	if started {
		s.occupant.Stop()
	}
}
