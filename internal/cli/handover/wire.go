// Package handover passes a gateway's ports, scripts and connections to another process, over a Unix socket.
//
//	predecessor                          successor
//	     ◄── hello ───────────────────────── dials
//	     ─── ports, scripts, briefing ─────► opens its links
//	     ◄── ready ───────────────────────── takes new connections
//	stops taking new connections
//	     ─── connection ───────────────────►
//	     ◄── taken ───────────────────────── then serves it
//	     ─── retired ──────────────────────► may have a successor of its own
//
// The predecessor keeps each connection until it is taken, and the ports until it retires. So if the successor fails
// before then, the predecessor carries on. Of those that were taken, a supervisor keeps some (store.go).
// It retires once it has invited
// every connection. Those that are slow to move still follow, for as long as both run. A gateway that has handed
// over in its turn passes this socket on before it ends, so that they follow to its successor.
package handover

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"example.com/baton/changes"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/platform/system"
)

// The versions of the conversation that this release speaks. A new field needs no new version if it is safe to ignore.
const oldestVersion, latestVersion = 1, 1

const (
	maxMessageBytes = 256 << 20
	// startTime bounds the conversation up to ready.
	startTime = 30 * time.Second
	// none is the descriptor of a message that has no socket.
	none system.Descriptor = -1
)

// message has one field set. It is sent as its length in four bytes, which carry any socket, and then as CBOR.
type message struct {
	Hello   *hello `cbor:",omitempty"`
	Version int    `cbor:",omitempty"` // the latest that both speak
	Refusal string `cbor:",omitempty"`

	Port     *port            `cbor:",omitempty"`
	Script   []byte           `cbor:",omitempty"`
	Owner    script.Owner     `cbor:",omitempty"`                   // of the Script, beside which it is set
	Evaled   bool             `cbor:",omitempty" json:",omitempty"` // the Script is not Lasting
	Briefing *moving.Briefing `cbor:",omitempty"`
	Ready    *ready           `cbor:",omitempty"`

	Connection *moving.Moved `cbor:",omitempty"`
	Kept       Role          `cbor:",omitempty" json:",omitempty"` // the name by which to claim the Connection, beside which it is set
	Taken      bool          `cbor:",omitempty"`                   // of the oldest connection that was not
	Retired    bool          `cbor:",omitempty"`
	Elder      bool          `cbor:",omitempty"` // the socket is to an earlier gateway, which still has connections

	// Movable counts the connections that may yet come. It is set beside a Briefing, and beside a predecessor's Retired.
	Movable int `cbor:",omitempty" json:",omitempty"`

	Surveys  bool      `cbor:",omitempty" json:",omitempty"` // beside a Version or an Elder: that gateway answers a Survey
	Survey   *survey   `cbor:",omitempty" json:",omitempty"`
	Surveyed *surveyed `cbor:",omitempty" json:",omitempty"` // behind any scripts and connections that it has brought

	Release  *release `cbor:",omitempty"`
	Vacated  *vacated `cbor:",omitempty"`
	Released string   `cbor:",omitempty"` // what a store need keep no longer

	// Accepted is a gateway's settings. It is set alone, or beside the Retired that ends the offer to one that follows a crash.
	Accepted []byte `cbor:",omitempty" json:",omitempty"`

	// Supervisor names one that takes claims. It is set beside Kept, and beside the Retired that ends an offer.
	Supervisor string   `cbor:",omitempty" json:",omitempty"`
	Claim      *claim   `cbor:",omitempty" json:",omitempty"` // beside the Port that is to be kept instead, if any
	Claimed    *claimed `cbor:",omitempty" json:",omitempty"`
}

// survey is the arguments of Family.Survey, and surveyed its answer.
type survey struct {
	Serial  uint64
	Scripts bool
}

type surveyed struct {
	Serial  uint64
	Pending []pubsub.Pending
}

type claim struct {
	Serial uint64
	Name   Role
}

type claimed struct {
	Serial  uint64
	Granted bool
}

type hello struct {
	Oldest, Latest, Pid int
	Resumes             bool `json:",omitempty"` // it would start from the Accepted that its supervisor gives
}

type port struct {
	Role Role
	Addr string
}

type ready struct {
	Plaintext  bool   // it takes connections that have no TLS
	Tickets    bool   `json:",omitempty"` // see moving.Successor
	Tracks     bool   `json:",omitempty"` // likewise
	Surveys    bool   `json:",omitempty"` // it answers them
	Supervisor string `json:",omitempty"` // at which it claims connections
}

// release is the arguments of Consumers.Release.
type release struct {
	User, Member string
	Batch        uint64
}

// vacated is its answer.
type vacated struct {
	Member string
	Seat   changes.Seat
}

// Names, passwords and channels are any bytes.
var decoder, _ = cbor.DecOptions{MaxArrayElements: 1 << 24, UTF8: cbor.UTF8DecodeInvalid}.DecMode() // fails only for a bad option

// wire is either end of the socket. Any goroutine may send, and one receives.
type wire struct {
	*net.UnixConn
	sending sync.Mutex
}

func (w *wire) say(m *message) error { return w.send(m, none) }

func (w *wire) send(m *message, socket system.Descriptor) error {
	body, err := cbor.Marshal(m)
	if err != nil {
		return err
	}
	var rights []byte
	if socket != none {
		rights = unix.UnixRights(int(socket))
	}
	data := append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
	w.sending.Lock()
	defer w.sending.Unlock()
	n, _, err := w.WriteMsgUnix(data, rights, nil)
	if err == nil && n < len(data) {
		_, err = w.Write(data[n:])
	}
	return err
}

func (w *wire) receive() (*message, system.Descriptor, error) {
	head, control, socket := make([]byte, 4), make([]byte, unix.CmsgSpace(4)), none
	n, controlBytes, _, _, err := w.ReadMsgUnix(head, control)
	if err != nil {
		return nil, none, err
	}
	if parts, _ := unix.ParseSocketControlMessage(control[:controlBytes]); len(parts) > 0 {
		if fds, _ := unix.ParseUnixRights(&parts[0]); len(fds) > 0 {
			socket = system.Descriptor(fds[0])
		}
	}
	m, err := w.readRest(head, n)
	if err == nil && (m.Port != nil || m.Connection != nil || m.Elder) != (socket != none) {
		err = errors.New("a socket did not arrive: the process may have too many open files")
	}
	if err != nil && socket != none {
		socket.Close()
	}
	return m, socket, err
}

// readRest reads a message of whose length n bytes have come.
func (w *wire) readRest(head []byte, n int) (*message, error) {
	if _, err := io.ReadFull(w, head[n:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(head)
	if size > maxMessageBytes {
		return nil, fmt.Errorf("a message of %d bytes is not a gateway's", size)
	}
	body, m := make([]byte, size), new(message)
	if _, err := io.ReadFull(w, body); err != nil {
		return nil, err
	}
	return m, decoder.Unmarshal(body, m)
}
