package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

const longValueBytes = 5 << 20

// longRequest needs no node, and has a short reply.
var longRequest = fmt.Appendf(nil, "*2\r\n$6\r\nSELECT\r\n$%d\r\n%s\r\n", longValueBytes, strings.Repeat("v", longValueBytes))

func (w *world) upload(request []byte) *conn {
	c := w.dial()
	w.clients.Go(func() { _, _ = c.Write(request) }) // an error shows in the reply
	return c
}

func TestVeryLongRequestsTakeTurns(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 32 << 20})
	var crowd []*conn
	for range 16 {
		crowd = append(crowd, w.upload(longRequest))
	}
	w.dial().says("SET a 1", "+OK")
	for _, c := range crowd {
		c.expect("-ERR…").says("PING", "+PONG")
	}
}

func TestAnUnfinishedUploadGivesWayOnlyToOneThatWaits(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 32 << 20})
	stalled := w.upload(longRequest[:100_000])
	if w.pass(20 * time.Second); w.Stats().Connections != 1 {
		t.Fatal("it was closed while nobody waited")
	}
	w.upload(longRequest).expect("-ERR…")
	stalled.expectEnd()
}
