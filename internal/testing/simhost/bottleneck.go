package simhost

import "time"

// Bottleneck is a stretch of network that several ways share. It carries their bytes in the order of their sending.
type Bottleneck struct {
	// PerByte may change at any time, but not for the bytes that are waiting.
	PerByte time.Duration
	queue   Port
}

// Squeeze leads what one machine sends to another through a bottleneck.
func (w *World) Squeeze(from, to *Machine, through *Bottleneck) {
	if w.bottlenecks == nil {
		w.bottlenecks = map[*link]*Bottleneck{}
	}
	w.bottlenecks[w.link(from, to)] = through
}

// pass queues some bytes, and returns how long until they are through. It accepts nil.
func (b *Bottleneck) pass(bytes int, now time.Duration) time.Duration {
	if b == nil {
		return 0
	}
	return b.queue.hold(b.PerByte*time.Duration(bytes), now)
}
