package partition

import (
	"fmt"
	"time"

	"example.com/baton/internal/storage/record"
)

// A link carries packets from one node's actives to another node, and answers back. Packets are
// numbered from 1 on each connection. Numbers are little-endian:
//
//	packet: | flags: 1 | lease in microseconds: 4 | Message… or frame.Entry… |
//	answer: | packets received: 8 | packets synced: 8 | Message… |
const (
	packetHeaderBytes = 5
	answerHeaderBytes = 16
)

type packetFlags uint8

const (
	hasEntries       packetFlags = 1 << iota // and no messages
	answerAtOnce                             // since a read waits for the answer
	answerWhenSynced                         // since it has records
	unknownFlags                             // and all above
)

func putPacketHeader(b []byte, flags packetFlags, lease time.Duration) {
	b[0] = byte(flags)
	le.PutUint32(b[1:], uint32(lease/time.Microsecond))
}

func cutPacketHeader(b []byte) (flags packetFlags, lease time.Duration, rest []byte, err error) {
	if len(b) < packetHeaderBytes || packetFlags(b[0]) >= unknownFlags {
		return 0, 0, nil, record.ErrMalformed
	}
	return packetFlags(b[0]), time.Duration(le.Uint32(b[1:])) * time.Microsecond, b[packetHeaderBytes:], nil
}

func appendAnswerHeader(b []byte, received, synced uint64) []byte {
	return le.AppendUint64(le.AppendUint64(b, received), synced)
}

func cutAnswerHeader(b []byte) (received, synced uint64, rest []byte, err error) {
	if len(b) < answerHeaderBytes {
		return 0, 0, nil, record.ErrMalformed
	}
	return le.Uint64(b), le.Uint64(b[8:]), b[answerHeaderBytes:], nil
}

// checkKnown refuses what this release would otherwise skip, and yet acknowledge with the rest of its packet.
func (m *Message) checkKnown() error {
	switch {
	case m.Kind == Append:
		return record.Run(m.Body).CheckChanges()
	case m.Kind < Open || m.Kind > Accept:
		return fmt.Errorf("there is no message of kind %d", uint8(m.Kind))
	}
	return nil
}

// requestID returns that of the message's first record, if it is a numbered write.
func (m *Message) requestID() record.RequestID {
	if m.Kind == Append && len(m.Body) > 0 {
		if r, _ := record.Run(m.Body).Cut(); r.HasOutcome() {
			return r.Outcome().ID
		}
	}
	return 0
}

// group is the room in which a link's thread takes a packet apart.
type group struct {
	messages [GroupSize]Message
	visits   [GroupSize]Visit
}

// each hands the messages in some parts of a packet to their copies, a group at a time.
func (g *group) each(t *Table, cut func(*Message, []byte) ([]byte, error), handle func(*Copy, *Message), parts ...[]byte) (err error) {
	n := 0
	for _, b := range parts {
		for len(b) > 0 {
			b, err = g.add(n, t, cut, b)
			if err != nil {
				clear(g.messages[:])
				return err
			}
			n++
			if n == GroupSize {
				g.handle(n, handle)
				n = 0
			}
		}
	}
	g.handle(n, handle)
	return nil
}

// add makes the first message in b the group's i'th.
func (g *group) add(i int, t *Table, cut func(*Message, []byte) ([]byte, error), b []byte) (rest []byte, err error) {
	m := &g.messages[i]
	if rest, err = cut(m, b); err != nil {
		return nil, err
	}
	if err := m.checkKnown(); err != nil {
		return nil, err
	}
	if int(m.Partition) >= t.Partitions() {
		return nil, fmt.Errorf("there is no partition %d", m.Partition)
	}
	g.visits[i] = Visit{Copy: t.Get(m.Partition), Bytes: len(m.Body), ID: m.requestID()}
	g.visits[i].Prefetch()
	return rest, nil
}

func (g *group) handle(n int, handle func(*Copy, *Message)) {
	Prepare(g.visits[:n])
	for i := range n {
		handle(g.visits[i].Copy, &g.messages[i])
	}
	clear(g.messages[:n]) // or they would pin the packet
}
