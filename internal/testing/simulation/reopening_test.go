package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// delaysAfter is how long a node takes to answer a read of k and to open a stream, from when it learns of a failure.
func (c *cluster) delaysAfter(survivor, victim *server) (read, stream time.Duration) {
	p := slices.IndexFunc(c.latest.Entries, func(e *partmap.Entry) bool { return c.serverOf(e.Active.Node) == survivor })
	client, consumer := c.call(survivor), c.call(survivor)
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
	return read, stream
}

func TestStreamsLetTheRequestsOfALargeFailoverGoFirst(t *testing.T) {
	play(t, admin.Init{Nodes: 3, Partitions: 128, Copies: 3, MinCopies: 2}, func(c *cluster) {
		survivor := c.activeFor("k")
		victim := c.others(survivor)[0]
		defer victim.ail("frozen")()
		victim.Process().Pause()
		defer victim.Process().Resume()
		c.call(survivor).send("GET k")
		if _, delay := c.delaysAfter(survivor, victim); delay < 30*ms {
			c.violate("the stream opened after %v", delay)
		}
	})
}

func TestStreamsWaitLessWhenAKillLeavesNoBacklog(t *testing.T) {
	play(t, admin.Init{Nodes: 3, Partitions: 128, Copies: 3, MinCopies: 2}, func(c *cluster) {
		survivor := c.activeFor("k")
		victim := c.others(survivor)[0]
		defer victim.start()
		defer restartedLater(victim)()
		if read, stream := c.delaysAfter(survivor, victim); stream < 10*ms || stream > read+20*ms {
			c.violate("a read was answered after %v, and the stream opened after %v", read, stream)
		}
	})
}
