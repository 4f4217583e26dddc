package conn

import "math/bits"

// WorkerFor returns the worker of a connection, given its number.
//
// Workers take connections in turn. But each copy of an application opens the same few, of which one may be busy, and
// in strict turns all the busy ones could land on one worker. So after a few rounds the order is rotated, by multiples
// of the golden ratio, which fall in step with no short period.
func WorkerFor(id uint64, workers int) int {
	const rounds, goldenFraction = 4, 0x9e3779b97f4a7c15
	n := uint64(workers)
	rotation, _ := bits.Mul64(id/(rounds*n)*goldenFraction, n)
	return int((id + rotation) % n)
}
