package gateway_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/host"
)

// sealer stands between a connection and its gateway, and remembers what TLS would have encrypted ahead.
type sealer struct {
	*keeper
	t     *testing.T
	ahead []byte
}

func (s *sealer) Keep(socket host.Socket) *trail.Trail {
	if s.Socket != nil {
		return nil
	}
	s.Socket = socket
	return s.NewTrail(s, 0, 0)
}

func (s *sealer) Write(p []byte) (int, error) {
	if !bytes.HasPrefix(p, s.ahead) {
		s.t.Error("what had been encrypted was not offered again")
	}
	n, err := s.Socket.Write(p)
	s.ahead = slices.Clone(p[n:min(len(p), n+host.SealedBytes)])
	return n, err
}

func TestNoReplyIsDroppedThatTLSHasEncryptedAlready(t *testing.T) {
	const reads = 900
	w := newWorld(t, gateway.Config{BufferBytes: 2 << 20, TLS: true, Keeper: &sealer{keeper: newKeeper(), t: t}, KeepsAll: true})
	w.ShortIO = 0
	value := strings.Repeat("v", 8<<10)
	c := w.dial().says("SET a "+value, "+OK").expectingSmallReplies().send(slices.Repeat([]string{"GET a"}, reads)...)
	w.pass(time.Second)
	if dropped := c.countDropped(t, reads, value, "-UNAVAILABLE"); dropped == 0 {
		t.Error("no reply was dropped")
	}
}
