package agent

import (
	"bytes"
	"testing"

	"example.com/baton/internal/control/consensus"
)

func TestALargeMessageForManyIsCompressedOnce(t *testing.T) {
	var e encoder
	one, other := &consensus.Message{Raft: make([]byte, 2*packBytes)}, &consensus.Message{Raft: make([]byte, 3*packBytes)}
	for _, m := range []message{{Consensus: one}, {Consensus: other}, {Update: &update{Map: one.Raft}}, {Update: &update{Map: other.Raft}}} {
		first := e.encode(&m)
		e.encode(&message{Beat: &beat{}})
		if again := e.encode(new(m)); !bytes.Equal(first, m.encode()) || &again[0] != &first[0] {
			t.Errorf("%+v was encoded as another message, or twice", m.Update != nil)
		}
	}
}
