package gateway_test

import (
	"testing"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/pubsub"
)

// relative is a gateway that has taken over some connections.
type relative struct{ *gateway.Gateway }

func (r *relative) Survey(bool) []pubsub.Pending { return r.Pending() }

func TestAReadFollowsASubscriptionThatHasGoneToASuccessor(t *testing.T) {
	next := new(relative)
	w := newWorld(t, gateway.Config{Relatives: next})
	next.Gateway = must(gateway.Start(w.front.Process(), w.config, nil, nil))
	sub := w.dial().says("SUBSCRIBE other", "*[…")
	w.pass(100 * ms)
	sub.goesOnAt(next.Gateway, w.front, w.giveAway())
	caller := w.dial().says("DEL result", ":0") // which has yet to move
	w.AddRelative()
	slow := w.keyApartFrom("result")
	w.Slow(w.front, w.active(slow), 100*ms, 0)
	sub.send("UNSUBSCRIBE other", "SET "+slow+" 1", "SUBSCRIBE result")
	w.pass(ms)
	caller.says("GET result", "_", "PING", "+PONG").says("PUBLISH result 42", ":1")
}
