package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

func TestAnOldMapGivesANewSubscriberNoOldKeyEvents(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	w.dial().says("AUTH root toor", "+OK", "GET a", "_").Close()
	w.pass(100 * ms)
	w.restartAll() // which a login with no clients does not dial again
	w.settle()
	p := w.NewMachine("other").Boot()
	must(gateway.Start(p, w.config, must(p.Listen("other:6379")), nil))
	writer := w.dialFrom(w.clients, "other:6379").says("AUTH root toor", "+OK", "SELECT 5", "+OK", "SET hold 1", "+OK")
	w.pass(time.Second)

	sub := w.dial().says("AUTH root toor", "+OK", "SUBSCRIBE __keyspace@5__:hold", `*[$"subscribe"…`)
	writer.says("DEL hold", ":1")
	sub.expect(message("__keyspace@5__:hold", "del"))
}
