package agent

import (
	"slices"
	"sync/atomic"
	"time"
)

// saveTimes has the detector's last few measures of how long a save takes. The least counts, so that a stall does not.
type saveTimes struct {
	last  [4]time.Duration
	least atomic.Int64
}

func (s *saveTimes) note(latest time.Duration) {
	copy(s.last[1:], s.last[:])
	s.last[0] = latest
	s.least.Store(int64(slices.Min(s.last[:])))
}

// SaveTime is how long a write may take to be saved by its slowest copy, when it meets no queue.
func (a *Agent) SaveTime() time.Duration { return time.Duration(a.saveTimes.least.Load()) }
