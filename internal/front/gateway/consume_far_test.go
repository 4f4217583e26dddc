package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/resp"
)

// measuringConsumer answers with how far the nodes are.
type measuringConsumer struct{}

func (measuringConsumer) Interrupt() {}

func (measuringConsumer) HangUp() {}

func (measuringConsumer) Consume(call base.ConsumeCall, out *resp.Writer) {
	out.BulkString(call.DialTime().Truncate(100 * ms).String())
}

func TestAConsumerIsToldHowFarTheNodesAre(t *testing.T) {
	w := newWorld(t, gateway.Config{NewConsumer: func() base.Consumer { return measuringConsumer{} }})
	w.dial().says("CHANGES.CONSUME n 0", `$"0s"`)
	for _, node := range w.machines {
		w.Slow(w.front, node, 100*ms, 0)
		w.Slow(node, w.front, 100*ms, 0)
	}
	w.restartGateway(w.config.Nodes...)
	w.pass(2 * time.Second)
	w.dial().says("CHANGES.CONSUME n 0", `$"200ms"`)
}
