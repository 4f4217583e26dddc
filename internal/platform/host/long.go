package host

import "slices"

// stepBytes is the most that is copied at once. The runtime cannot interrupt a copy, so a
// collection that starts during one stops every thread until it ends, the heartbeats' included.
const stepBytes = 256 << 10

// AppendLong is append for bytes that may run to many megabytes.
func AppendLong(b, more []byte) []byte {
	if len(b)+len(more) <= stepBytes {
		return append(b, more...)
	}
	b = GrowLong(b, len(more))
	for part := range slices.Chunk(more, stepBytes) {
		b = appendStep(b, part)
	}
	return b
}

// appendStep is a call of its own, because a call is where the runtime can interrupt. Its signals
// nearly always land inside the copy, where they are ignored.
//
//go:noinline
func appendStep(b, part []byte) []byte { return append(b, part...) }

// GrowLong is slices.Grow for bytes that may run to many megabytes. It leaves room
// to spare, or a plain append of the next header would copy them all in one step.
func GrowLong(b []byte, n int) []byte {
	if size := len(b) + n; size > max(cap(b), stepBytes) {
		return AppendLong(make([]byte, 0, max(size+size/16, cap(b)+cap(b)/4)), b)
	}
	return slices.Grow(b, n)
}
