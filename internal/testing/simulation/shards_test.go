package simulation

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/control/admin"
)

const (
	shardSubscribed, shardEnded = `*[$"ssubscribe" $"ch"`, `*[$"sunsubscribe" $"ch"`
	ioRedisName                 = "CLIENT SETNAME ioredis-cluster(ssubscriber)"
	nodeRedisName               = "CLIENT SETINFO LIB-NAME node-redis"
)

func shardMessage(text any) string { return fmt.Sprintf(`*[$"smessage" $"ch" $"%v"]`, text) }

func (c *cluster) callAsIORedis(s *server) *caller {
	return c.call(s).send(ioRedisName, "CLIENT SETINFO LIB-VER 6.2.0").expect("+OK", "+OK")
}

// subscribeAsIORedis subscribes to ch on a new connection.
func (c *cluster) subscribeAsIORedis(s *server) *caller {
	return c.callAsIORedis(s).send("SSUBSCRIBE ch").expect(shardSubscribed)
}

func (c *cluster) moveChannelTo(heir *server) {
	heir.ask(admin.Request{Op: admin.OpMove, Node: heir.Name()}, func(any, error) {})
	c.expect(c.await("the move", 5*time.Second, func() bool { return c.activeFor("ch") == heir }))
}

func TestAShardSubscriptionThatItsClientMovesMissesNothing(t *testing.T) {
	for moves := 1; moves <= 3; moves++ { // the third is back to the first node
		t.Run(fmt.Sprint(moves), func(t *testing.T) {
			play(t, onePartition, func(c *cluster) {
				first := c.activeFor("ch")
				second, third := c.replicas()
				route := []*server{second, third, first}[:moves]
				last := route[moves-1]
				mover, publisher := c.subscribeAsIORedis(first), c.call(first)
				stayer := c.call(last).send("SSUBSCRIBE ch").expect(shardSubscribed)
				publisher.send("SPUBLISH ch 0").expect(":")
				mover.expect(shardMessage(0))
				for i, heir := range route {
					c.moveChannelTo(heir)
					publisher.send(fmt.Sprint("SPUBLISH ch ", i+1)).expect(":")
					c.expect(c.pass(500 * ms))
				}
				heard := 0
				for mover.next().String() == shardMessage(heard+1) { // until its sunsubscribe
					heard++
				}
				mover = c.subscribeAsIORedis(last)
				newcomer := c.subscribeAsIORedis(last)
				publisher.send("SPUBLISH ch last").expect(":")
				for i := 0; i <= moves; i++ {
					if stayer.expect(shardMessage(i)); i > heard {
						mover.expect(shardMessage(i))
					}
				}
				for _, k := range []*caller{mover, stayer, newcomer} {
					k.expect(shardMessage("last"))
				}
			})
		})
	}
}

// ioredis may have the new map, and subscribe by it, before the old node has ended anything.
func TestAShardSubscriptionThatMovesEarlyHearsEachMessageOnce(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		old := c.activeFor("ch")
		heir, bystander := c.replicas()
		before, publisher := c.subscribeAsIORedis(old), c.call(bystander)
		stayer := c.call(heir).send("SSUBSCRIBE ch").expect(shardSubscribed)
		const messages = 200
		for i := range messages {
			c.world.After(time.Duration(i)*2*ms, func() {
				c.clients.Go(func() { _, _ = fmt.Fprintf(publisher.conn, "SPUBLISH ch %d\r\n", i) })
			})
		}
		c.moveChannelTo(heir)
		after := c.callAsIORedis(heir)
		for after.send("SSUBSCRIBE ch").next().String()[0] == '-' {
			c.expect(c.pass(ms))
		}
		heard := 0
		for before.next().String() == shardMessage(heard) {
			heard++
		}
		for i := range messages {
			if stayer.expect(shardMessage(i)); i >= heard {
				after.expect(shardMessage(i))
			}
		}
	})
}

func TestAShardSubscriptionThatMeetsASecondMoveMissesNothing(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		route := []*server{c.activeFor("ch"), nil, nil}
		route[1], route[2] = c.replicas()
		subscriber, publisher := c.subscribeAsIORedis(route[0]), c.call(route[0])
		for i := range 30 { // each comes a little later in the second move
			second, third := route[(2*i+1)%3], route[(2*i+2)%3]
			c.moveChannelTo(second)
			subscriber.expect(shardEnded)
			publisher.send(fmt.Sprint("SPUBLISH ch ", i)).expect(":")
			c.expect(c.pass(1100 * ms))
			subscriber = c.callAsIORedis(second)
			third.ask(admin.Request{Op: admin.OpMove, Node: third.Name()}, func(any, error) {})
			c.expect(c.pass(time.Duration(i) * 200 * time.Microsecond))
			admitted := subscriber.send("SSUBSCRIBE ch").next().String()[0] != '-'
			if admitted {
				subscriber.expect(shardMessage(i), shardEnded)
			}
			c.expect(c.pass(100 * ms))
			if subscriber = c.subscribeAsIORedis(third); !admitted {
				subscriber.expect(shardMessage(i))
			}
		}
	})
}

// Its map names one node for every slot, so a redirect would bring it back.
func TestIORedisSubscribesToAnyShardFromAnotherDatabase(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		replica, _ := c.replicas()
		k := c.callAsIORedis(replica).send("SELECT 1", "SSUBSCRIBE ch").expect("+OK", shardSubscribed)
		c.call(replica).send("SPUBLISH ch hello").expect(":")
		k.expect(shardMessage("hello"))
	})
}

func TestAShardSubscriptionIsNotKeptForEver(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		heir, _ := c.replicas()
		mover := c.subscribeAsIORedis(c.activeFor("ch"))
		c.moveChannelTo(heir)
		mover.expect(shardEnded)
		publisher := c.call(heir).send("SPUBLISH ch old").expect(":")
		c.expect(c.pass(11 * time.Second))
		publisher.send("PUBSUB SHARDNUMSUB ch", "LISTEN.KEEP ch 1 1 2 1000 0 1 0").expect(`*[$"ch" :0]`, "-NOPERM")
		late := c.subscribeAsIORedis(heir)
		publisher.send("SPUBLISH ch new").expect(":")
		late.expect(shardMessage("new"))
	})
}

func TestAClientThatMightNotSubscribeAgainKeepsItsShardSubscription(t *testing.T) {
	for _, name := range []string{nodeRedisName, ioRedisName} {
		t.Run(name, func(t *testing.T) {
			play(t, onePartition, func(c *cluster) {
				heir, _ := c.replicas()
				k := c.call(c.activeFor("ch")).send(name, "CLIENT SETINFO LIB-VER 5.11.0", "SSUBSCRIBE ch").expect("+OK", "+OK", shardSubscribed)
				c.moveChannelTo(heir)
				c.expect(c.pass(time.Second))
				c.call(heir).send("SPUBLISH ch after").expect(":")
				k.expect(shardMessage("after"))
			})
		})
	}
}
