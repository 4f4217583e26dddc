package once

import "time"

// MostWaited bounds a Past's Waited, so that no sender keeps passing the others.
const MostWaited = 2 * time.Second

// Past is what has become of an Across so far. It is sent as one number: twice the milliseconds, plus 1 if it is final.
type Past struct {
	// Waited is how much of its timeout it has used. It takes its turn as if it had come that long ago. Before format level 5 it must be 0.
	Waited time.Duration
	// Final says that it must not be told to choose another home.
	Final bool
}

// Append writes it as an argument.
func (p Past) Append(b []byte) []byte {
	n := 2 * uint64(max(p.Waited.Milliseconds(), 0))
	if p.Final {
		n++
	}
	return AppendNumber(b, n)
}

// ParsePast reads that.
func ParsePast(arg []byte) (p Past, ok bool) {
	n, ok := Number(arg)
	return Past{Waited: time.Duration(min(n/2, uint64(MostWaited.Milliseconds()))) * time.Millisecond, Final: n%2 == 1}, ok
}
