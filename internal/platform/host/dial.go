package host

import "time"

// DialGap is how long a dial waits for an answer before it sends another SYN, in a process that has so many dials
// under way. TCP itself waits a second, so a network cut would cost up to that much more than it lasts.
//
// However many machines are silent, a process adds at most a thousand SYNs a second.
func DialGap(dials int) time.Duration {
	return max(100*time.Millisecond, time.Duration(dials)*time.Millisecond)
}
