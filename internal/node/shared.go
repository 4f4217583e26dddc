package node

import (
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// sharedAtOnce is above one, so that a few callers do not wait for each other while a node is slow to answer.
const sharedAtOnce = 3

// shared bounds costly work that any user may ask for. Those who find it busy share the next result, which is begun
// after they came, and so is as fresh as their own would be. It is safe for concurrent use.
type shared[T any] struct {
	mu      rank.Mutex[rank.Leaf]
	running int
	waiting []*sharer[T]
}

type sharer[T any] struct {
	done   host.Signal
	result T
}

// get blocks until it has a result of work. Callers must not change what that refers to.
func (s *shared[T]) get(h host.Host, work func() T) T {
	self := &sharer[T]{done: h.NewSignal()}
	s.mu.Lock()
	s.waiting = append(s.waiting, self)
	starts := s.running < sharedAtOnce
	if starts {
		s.running++
	}
	if s.mu.Unlock(); starts {
		h.Go(func() { s.serve(work) })
	}
	self.done.Wait(host.Forever)
	return self.result
}

func (s *shared[T]) serve(work func() T) {
	for {
		s.mu.Lock()
		sharers := s.waiting
		if s.waiting = nil; len(sharers) == 0 {
			s.running--
		}
		if s.mu.Unlock(); len(sharers) == 0 {
			return
		}
		result := work()
		for _, other := range sharers {
			other.result = result
			other.done.Notify()
		}
	}
}
