package host

import "slices"

// stepBytes is the most that is copied at once. The runtime cannot interrupt a copy, so a
// collection that starts during one stops every thread until it ends, the heartbeats' included.
const stepBytes = 256 << 10

// AppendLong is append for bytes that may run to many megabytes.
func AppendLong(b, more []byte) []byte {
	if len(more) <= stepBytes {
		return append(b, more...)
	}
	b = GrowLong(b, len(more))
	for part := range slices.Chunk(more, stepBytes) {
		b = append(b, part...)
	}
	return b
}

// GrowLong is slices.Grow for bytes that may run to many megabytes.
func GrowLong(b []byte, n int) []byte {
	if size := len(b) + n; size > max(cap(b), stepBytes) {
		return AppendLong(make([]byte, 0, max(size, cap(b)+cap(b)/4)), b)
	}
	return slices.Grow(b, n)
}
