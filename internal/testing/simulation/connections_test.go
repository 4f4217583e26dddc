package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/node"
)

func TestAKilledLinkRunsNoneOfItsQueuedRequests(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		active := c.activeOffTheController()
		link, operator := c.call(active), c.call(active)
		id, w := link.send("CLIENT ID").next().Text, link.openID(0)
		c.whileParked(active, func() {
			w.write(1, 1, "INCR k").write(2, 1, "INCR k")
			c.expect(c.pass(10 * ms))
			operator.send("CLIENT KILL ID " + id).expect(":1")
			c.expect(c.pass(10 * ms))
		})
		c.expect(c.pass(time.Second))
		operator.send("DEL k").expect(":0")
	})
}

// whileParked has partition 0 park its commands, by taking its keys.
func (c *cluster) whileParked(active *server, do func()) {
	taken, done := false, false
	active.Process().Go(func() {
		ticket := active.node.Keeper().Copies.Get(0).Reserve()
		for taken = true; !done; {
			active.Process().Sleep(ms)
		}
		ticket.End()
	})
	c.expect(c.await("the keys", time.Second, func() bool { return taken }))
	do()
	done = true
}

func TestAFullNodeStillCarriesItsClientsMessages(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		home := c.activeFor("ch")
		subscriber, publisher := c.call(home).send("PING").expect("+PONG"), c.call(c.others(home)[0])
		home.reconfigure(func(l *node.Limits) { l.MaxConnections = 1 })
		defer home.reconfigure(func(*node.Limits) {})
		subscriber.send("SUBSCRIBE ch").expect(`*[$"subscribe"`)
		publisher.send("PUBLISH ch 1").expect(":1")
		subscriber.expect(`*[$"message"`)
		c.call(home).expect("-ERR max number")
	})
}
