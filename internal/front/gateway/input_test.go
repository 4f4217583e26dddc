package gateway_test

import (
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
)

func TestUnfinishedRequestsOfManyClientsCountAgainstTheBudget(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 4 << 20})
	bystander, request := w.dial(), []byte("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$240000\r\n"+strings.Repeat("v", 200_000))
	for range 200 {
		c := w.dial()
		w.clients.Go(func() { _, _ = c.Write(request) }) // the gateway may close it
	}
	w.await(func() bool { return w.Stats().Shed > 0 })
	bystander.says("SET a 1", "+OK")
}
