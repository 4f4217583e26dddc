package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// delaysAfter is how long a node takes to learn of a failure, and from then to answer a read of k and to open a stream.
func (c *cluster) delaysAfter(survivor, victim *server) (outage, read, stream time.Duration) {
	p := slices.IndexFunc(c.latest.Entries, func(e *partmap.Entry) bool { return c.serverOf(e.Active.Node) == survivor })
	client, consumer, struck := c.call(survivor), c.call(survivor), c.world.Now()
	c.expect(c.world.RunUntil(func() bool { return survivor.view().NodeNamed(victim.Name()).Down }, settleTime))
	learned := c.world.Now()
	consumer.send(fmt.Sprintf("CHANGES.OPEN %d NOW", p))
	answered := func(k *caller) time.Duration {
		c.expect(c.world.RunUntil(func() bool { return len(k.replies) > 0 }, settleTime))
		return c.world.Now() - learned
	}
	read, stream = answered(client.send("EXISTS k")), answered(consumer)
	client.expect(":0")
	consumer.expect("*")
	return learned - struck, read, stream
}

func TestStreamsLetTheRequestsOfALargeFailoverGoFirst(t *testing.T) {
	play(t, admin.Init{Nodes: 3, Partitions: 128, Copies: 3, MinCopies: 2}, func(c *cluster) {
		survivor := c.activeFor("k")
		victim := c.others(survivor)[0]
		defer victim.ail("frozen")()
		victim.Process().Pause()
		defer victim.Process().Resume()
		c.call(survivor).send("GET k")
		if _, _, delay := c.delaysAfter(survivor, victim); delay < 30*ms {
			c.violate("the stream opened after %v", delay)
		}
	})
}

func TestStreamsWaitLessAfterAShortOutage(t *testing.T) {
	play(t, admin.Init{Nodes: 3, Partitions: 128, Copies: 3, MinCopies: 2}, func(c *cluster) {
		survivor := c.activeFor("k")
		victim := c.others(survivor)[1] // not the first controller, whose replacement takes time
		defer victim.start()
		defer restartedLater(victim)()
		outage, read, stream := c.delaysAfter(survivor, victim)
		t.Logf("after an outage of %v, a read took %v", outage, read)
		if stream < 10*ms || stream > max(read, 10*ms+outage/2)+read/2+6*ms { // the open has a roll call of its own
			c.violate("the stream opened after %v", stream)
		}
	})
}
