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

func TestVeryLongRequestsOfManyArgumentsTakeTurns(t *testing.T) {
	const args, argBytes = 50, 100_000
	w := newWorld(t, gateway.Config{BufferBytes: 32 << 20})
	arg := fmt.Sprintf("$%d\r\n%s\r\n", argBytes, strings.Repeat("v", argBytes))
	request := fmt.Appendf(nil, "*%d\r\n$6\r\nSELECT\r\n%s", 1+args, strings.Repeat(arg, args))
	var crowd []*conn
	for range 16 {
		crowd = append(crowd, w.upload(request))
	}
	for _, c := range crowd {
		c.expect("-ERR…")
	}
}

func TestASlowUploadHoldsNoOtherUp(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 32 << 20})
	const seconds, stepBytes = 30, 1000
	slow, rest := w.dial().raw(string(longRequest[:100_000])), longRequest[100_000:]
	w.pass(100 * ms)
	other, answered := w.upload(longRequest), false
	w.clients.Go(func() {
		_, err := other.Read(make([]byte, 1))
		answered = err == nil
	})
	for range seconds {
		slow.raw(string(rest[:stepBytes]))
		rest = rest[stepBytes:]
		w.pass(time.Second)
	}
	if !answered {
		t.Error("a quick upload waited for the slow one")
	}
	slow.raw(string(rest)).expect("-ERR…")
}
