package stats

import "sync/atomic"

// Counters is a row of counts that one thread raises and any may read. An atomic addition for each
// command would show in a pipeline, so the owner adds to plain numbers and publishes them after a batch.
type Counters struct {
	counts  []counter
	touched []int32 // those with something pending
}

type counter struct {
	pending   uint64
	published atomic.Uint64
}

// NewCounters returns n counts of zero.
func NewCounters(n int) Counters { return Counters{counts: make([]counter, n)} }

// Add is for the owner. Others see it after Publish.
func (c *Counters) Add(i int, n uint64) {
	if n == 0 {
		return
	}
	count := &c.counts[i]
	if count.pending == 0 {
		c.touched = append(c.touched, int32(i))
	}
	count.pending += n
}

// Publish is for the owner.
func (c *Counters) Publish() {
	for _, i := range c.touched {
		count := &c.counts[i]
		count.published.Add(count.pending)
		count.pending = 0
	}
	c.touched = c.touched[:0]
}

// AddNow is for any thread, and is seen at once.
func (c *Counters) AddNow(i int, n uint64) {
	if n != 0 {
		c.counts[i].published.Add(n)
	}
}

// Load returns a count as last published.
func (c *Counters) Load(i int) uint64 { return c.counts[i].published.Load() }
