package once

import (
	"bytes"
	"fmt"
	"time"
)

// From format level 5, a link that has requests in flight sends ONCE.LOAD behind rate, which has no tag. The node
// answers with a Room. A gateway sizes its windows by that, and no write's safety rests on it.

const (
	// LinkMemory is for how long a link that has reported counts among its node's.
	LinkMemory = 5 * time.Second
	// MaxLoad bounds each number of a Load, so that no sum overflows.
	MaxLoad = 1 << 40

	roomStart = "ROOM "
)

// Load is one link's, or the sum of a node's links.
type Load struct {
	Behind int // the clients that have had to wait for long
	Rate   int // the weight of the requests that are answered in a second
}

// Words returns the command that reports it.
func (l Load) Words() []string {
	return []string{"ONCE.LOAD", fmt.Sprint(l.Behind), fmt.Sprint(l.Rate)}
}

// ParseLoad reads the two arguments of that command.
func ParseLoad(behind, rate []byte) (l Load, ok bool) {
	b, isNumber := Number(behind)
	r, ok := Number(rate)
	return Load{int(b), int(r)}, ok && isNumber && max(b, r) <= MaxLoad
}

// Room is what a node says of all its links.
type Room struct {
	Load
	Links int
	// Saving is how long a write may take to be saved, when it meets no queue.
	Saving time.Duration
}

// String returns the text of the node's reply.
func (r Room) String() string {
	return fmt.Sprintf(roomStart+"%d %d %d %d", r.Behind, r.Rate, r.Links, r.Saving.Microseconds())
}

// IsRoom reports whether a simple string is such a reply.
func IsRoom(text []byte) bool { return bytes.HasPrefix(text, []byte(roomStart)) }

// ParseRoom undoes String.
func ParseRoom(text []byte) (r Room, err error) {
	_, err = fmt.Sscanf(string(text), roomStart+"%d %d %d %d", &r.Behind, &r.Rate, &r.Links, &r.Saving)
	r.Saving *= time.Microsecond
	return r, err
}
