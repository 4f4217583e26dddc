package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// waitingConsumer answers a call a moment after it is told that its client is going.
type waitingConsumer struct {
	host   host.Host
	hungUp host.Signal
}

func (waitingConsumer) Interrupt() {}

func (c waitingConsumer) HangUp() { c.hungUp.Notify() }

func (c waitingConsumer) Consume(_ base.ConsumeCall, out *resp.Writer) {
	c.hungUp.Wait(time.Minute)
	c.host.Sleep(5 * ms)
	out.OK()
}

func TestDrainingAnswersAWaitingConsumer(t *testing.T) {
	var w *world
	w = newWorld(t, gateway.Config{NewConsumer: func() base.Consumer {
		return waitingConsumer{w.front.Process(), w.front.Process().NewSignal()}
	}})
	c := w.dial().send("CHANGES.CONSUME n 0 BLOCK 60000")
	w.pass(100 * ms)
	w.front.Process().Go(w.Drain)
	c.expect("+OK").expectEnd()
}

// interruptedConsumer also answers when it is interrupted.
type interruptedConsumer struct{ waitingConsumer }

func (c interruptedConsumer) Interrupt() { c.HangUp() }

func TestARestoreEndsAConsumersWait(t *testing.T) {
	var w *world
	w = newWorld(t, gateway.Config{NewConsumer: func() base.Consumer {
		return interruptedConsumer{waitingConsumer{w.front.Process(), w.front.Process().NewSignal()}}
	}})
	saved, c := w.backUp(), w.dial().send("CHANGES.CONSUME n 0 BLOCK 60000")
	w.pass(100 * ms)
	w.restore(saved)
	w.takesAtMost(time.Second, func() { c.expect("+OK") })
}
