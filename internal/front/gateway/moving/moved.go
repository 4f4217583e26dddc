// Package moving is what passes from one gateway's process to the next, at a handover or after a crash.
package moving

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/sealing"
)

// Moved is what goes with a connection. Its fields keep their names from one release to the next.
type Moved struct {
	Client      command.Portable
	ClusterPort bool
	Input       []byte // that has been read, but not started
	// PopWaited is how long the first command of that has been blocked, which keeps its place among the waiters.
	PopWaited time.Duration
	// InputWaited is how much of its timeout any other first command has used.
	InputWaited time.Duration `json:",omitempty"`
	// Unheard is for how long nobody has read the connection, since its gateway crashed.
	Unheard time.Duration `json:"-"`
	// Owed says that the reply to a write is still on its way. The rest are the client's fields of the same names.
	Owed, Doubts, Waited, Failed bool

	// Tracks says that it has used its Tracking, and CachesNothing that all which it has read has been invalidated.
	Tracking              *command.Tracking `json:",omitempty"`
	Tracks, CachesNothing bool              `json:",omitempty"`

	Topics []MovedTopic
	Places []MovedPlace
	Ticket *Ticket `json:",omitempty"`

	// Remains is set if it comes from a gateway that has crashed (client/trailing.go).
	Remains *trail.Remains `json:"-"`
	// Stream is its state of TLS, if it has Remains and that.
	Stream *sealing.Stream `json:"-"`
	// Trail is this process's, if it has one. It goes with the connection to a Successor, and comes with it to Adopt.
	Trail *trail.Trail `json:"-"`
}

// State encodes what a trail keeps of it. The connection goes on, and a crash may come at any later time. So a field is
// listed only if it stays true until a command breaks the trail, or does no harm when it is out of date.
func (m *Moved) State() []byte {
	lasting := Moved{
		Client: m.Client, ClusterPort: m.ClusterPort, Owed: m.Owed, Doubts: m.Doubts, Waited: m.Waited, Failed: m.Failed,
		Tracking: m.Tracking, Tracks: m.Tracks,
	}
	lasting.Client.Caching = 0
	state, _ := cbor.Marshal(lasting) // it has only plain fields
	return state
}

// Successor takes connections. Workers call it, so it must not block.
type Successor interface {
	Takes(host.Socket) bool
	// ShowsTickets reports whether it gives a Moved's to the nodes. Otherwise they would count the subscriber twice.
	ShowsTickets() bool
	// Tracks reports whether it serves client-side caching. Otherwise a client's cache would go stale unnoticed.
	Tracks() bool
	// Take leaves the socket closed. If the connection does not arrive, it must come back through Adopt.
	Take(host.Socket, *Moved)
}

// Ticket names a subscriber's move.
type Ticket struct {
	Listener string // that it has left
	Serial   uint64
}

// MovedTopic is a subscription.
type MovedTopic struct {
	Kind uint8
	Name string
}

// MovedPlace is where in a partition's log a subscriber's next message may be.
type MovedPlace struct {
	Partition             int
	Branch, Record, Event uint64
	Pass                  pubsub.Pass `json:",omitzero"`
}
