package agent

import (
	"errors"

	"github.com/klauspost/compress/snappy"

	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/control/consensus"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/format"
	"example.com/baton/internal/replica/bookings"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/clockfile"
)

// Messages of over packBytes are compressed. One command can name thousands of partitions, with the same few members in
// each, and sending that to a hundred voters would hold up all else that the controller sends.
const packBytes, maxUnpackedBytes = 4 << 10, 256 << 20

// message is one frame of a control connection, as CBOR. One field is set.
type message struct {
	Beat      *beat              `cbor:"1,keyasint,omitempty"`
	Consensus *consensus.Message `cbor:"2,keyasint,omitempty"`
	Report    *controller.Report `cbor:"3,keyasint,omitempty"`
	Probe     *probe             `cbor:"4,keyasint,omitempty"`
	Update    *update            `cbor:"5,keyasint,omitempty"`
	Request   *Request           `cbor:"6,keyasint,omitempty"`
	Response  *Response          `cbor:"7,keyasint,omitempty"`
	Relayed   []signedReport     `cbor:"8,keyasint,omitempty"`
	Packed    []byte             `cbor:"9,keyasint,omitempty"`  // another message
	Room      int64              `cbor:"10,keyasint,omitempty"` // with a Beat: the bytes left under the sender's memory limit; negative past it, and never 0
	PermitAsk *permitAsk         `cbor:"13,keyasint,omitempty"`
	Grant     *grant             `cbor:"14,keyasint,omitempty"`
	Claims    []peer.Claim       `cbor:"15,keyasint,omitempty"`
	Stamped   format.Level       `cbor:"16,keyasint,omitempty"` // with any other: see Agent.stamped
	LastRun   *lastRun           `cbor:"17,keyasint,omitempty"` // with a Beat
	Bookings  *bookings.News     `cbor:"24,keyasint,omitempty"` // likewise
	Detour    *detour            `cbor:"18,keyasint,omitempty"`

	Stopwatches []clockfile.Stopwatch `cbor:"30,keyasint,omitempty"` // with a Beat, in answer to a LastRun
	Stopwatch   *stopwatchCall        `cbor:"31,keyasint,omitempty"`
	Pulse       *pulseNote            `cbor:"40,keyasint,omitempty"` // from format level 5 on
	Reserve     int64                 `cbor:"50,keyasint,omitempty"` // with a Beat, if any database evicts: the room that it should leave the sender
	CacheSize   *controller.CacheSize `cbor:"51,keyasint,omitempty"` // v0.5.0 ignores it, and its cache stays a copy short
}

func (m *message) encode() []byte {
	b := peer.Encode(m)
	if len(b) > packBytes {
		return peer.Encode(&message{Packed: snappy.Encode(nil, b)})
	}
	return b
}

// encoder remembers the last append or update that it has encoded, since those go to many nodes in a row.
type encoder struct {
	consensus *consensus.Message
	update    *update
	encoded   []byte
}

func (e *encoder) encode(m *message) []byte {
	if m.Update == nil && (m.Consensus == nil || len(m.Consensus.Raft) <= packBytes) {
		return m.encode()
	}
	if m.Consensus != e.consensus || m.Update != e.update {
		*e = encoder{m.Consensus, m.Update, m.encode()}
	}
	return e.encoded
}

func decodeMessage(b []byte) (m message, err error) {
	if err = blockfile.Decode(b, &m); err != nil || m.Packed == nil {
		return m, err
	}
	if n, _ := snappy.DecodedLen(m.Packed); n > maxUnpackedBytes {
		return m, errors.New("the message is too large")
	}
	if b, err = snappy.Decode(nil, m.Packed); err != nil {
		return m, err
	}
	m.Packed = nil
	err = blockfile.Decode(b, &m)
	return m, err
}
