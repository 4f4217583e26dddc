package tagged

import (
	"time"
	"unsafe"

	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

const (
	// maxSpareBytes is the memory that a busy worker keeps for reuse.
	maxSpareBytes = 3 << 20
	// spareTime is how long that outlasts the worker's last sheaf. A busy link is idle for a moment many times a second.
	spareTime = 100 * time.Millisecond
)

// Spares has the sheaves that a worker's links have given. They share them, so that the next to be filled is the one that
// has just been emptied, and is still in the cache.
type Spares struct {
	byLevel   [levels][]*sheaf
	bytes     int
	usedAt    host.Instant
	host      host.Host
	shrinking *loop.Task
	// turns numbers those of all the links, so that a sheaf never has the same place twice.
	turns uint64
}

// NewSpares returns a worker's.
func NewSpares(h host.Host, worker *loop.Loop) *Spares {
	sp := &Spares{host: h}
	sp.shrinking = worker.NewTask(sp.shrink)
	return sp
}

func (s *sheaf) memory() int { return cap(s.buf) + cap(s.notes)*int(unsafe.Sizeof(note{})) }

func (sp *Spares) take(at level) *sheaf {
	s := pop(&sp.byLevel[at])
	if s == nil {
		return new(sheaf)
	}
	sp.bytes -= s.memory()
	return s
}

func (sp *Spares) put(s *sheaf, now host.Instant) {
	at := s.level()
	if sp.usedAt = now; sp.bytes+s.memory() > maxSpareBytes {
		*s = sheaf{} // since tracks still point to it
		return
	}
	s.gate.Reset()
	clear(s.notes) // which would pin a link that has closed
	s.buf, s.notes, s.waiting, s.writes, s.place = s.buf[:0], s.notes[:0], nil, 0, 0
	sp.byLevel[at] = append(sp.byLevel[at], s)
	if sp.bytes += s.memory(); sp.bytes > exec.SmallBytes {
		sp.shrinking.RunBy(now.Add(spareTime))
	}
}

// shrink drops the sheaves once they have gone unused.
func (sp *Spares) shrink() {
	if due := sp.usedAt.Add(spareTime); sp.host.Now() < due {
		sp.shrinking.RunBy(due)
		return
	}
	for _, spares := range sp.byLevel {
		for _, s := range spares {
			*s = sheaf{}
		}
	}
	sp.byLevel, sp.bytes = [levels][]*sheaf{}, 0
}
