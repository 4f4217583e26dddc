package once

import (
	"bytes"
	"fmt"
	"time"
)

// From format level 5, a link that has requests in flight sends ONCE.LOAD behind rate shed, which has no tag. The node
// answers with a Room. A gateway sizes its windows by that, and no write's safety rests on it.

const (
	// LinkMemory is for how long a link that has reported counts among its node's, unless it closes.
	LinkMemory = 5 * time.Second
	// MaxLoad bounds each number of a Load, so that no sum overflows.
	MaxLoad = 1 << 40

	roomStart = "ROOM "
)

// Load is one link's, or the sum of a node's links.
type Load struct {
	Behind int // the clients that have had to wait for long
	Rate   int // the weight of the requests that are answered in a second
	Shed   int // the same if the link's gateway is refusing commands, and else 0
}

// Words returns the command that reports it.
func (l Load) Words() []string {
	return []string{"ONCE.LOAD", fmt.Sprint(l.Behind), fmt.Sprint(l.Rate), fmt.Sprint(l.Shed)}
}

// ParseLoad reads the three arguments of that command.
func ParseLoad(args [][]byte) (l Load, ok bool) {
	for i, field := range [...]*int{&l.Behind, &l.Rate, &l.Shed} {
		n, ok := Number(args[i])
		if !ok || n > MaxLoad {
			return l, false
		}
		*field = int(n)
	}
	return l, true
}

// Room is what a node says of all its links.
type Room struct {
	Load
	Links int
	// Saving is how long a write may take to be saved, when it meets no queue.
	Saving time.Duration
}

// Sheds reports that most of the node's work is for gateways that are refusing commands.
func (r Room) Sheds() bool { return 2*r.Shed > r.Rate }

// String returns the text of the node's reply.
func (r Room) String() string {
	return fmt.Sprintf(roomStart+"%d %d %d %d %d", r.Behind, r.Rate, r.Shed, r.Links, r.Saving.Microseconds())
}

// IsRoom reports whether a simple string is such a reply.
func IsRoom(text []byte) bool { return bytes.HasPrefix(text, []byte(roomStart)) }

// ParseRoom undoes String.
func ParseRoom(text []byte) (r Room, err error) {
	_, err = fmt.Sscanf(string(text), roomStart+"%d %d %d %d %d", &r.Behind, &r.Rate, &r.Shed, &r.Links, &r.Saving)
	r.Saving *= time.Microsecond
	return r, err
}
