package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/front/resp"
)

var ioRedis5 = []string{"CLIENT SETINFO LIB-NAME ioredis", "CLIENT SETINFO LIB-VER 5.11.1"}

// asArrays makes one write of requests, as a library would send them. It is for send, which ends the last line.
func asArrays(requests ...string) string {
	var w resp.Writer
	for _, request := range requests {
		w.Strings(strings.Fields(request)...)
	}
	return strings.TrimSuffix(string(w.Buf), "\r\n")
}

// redis-py sends a whole pipeline again, to all nodes, if any command of it gets CLUSTERDOWN.
func TestRedisPyIsNeverToldThatTheClusterIsDown(t *testing.T) {
	playHalfDown(t, func(c *cluster, unnamed *caller, down, _ string, fail func()) {
		named := c.call(c.servers[0]).send(asArrays("CLIENT SETINFO LIB-NAME redis-py")).expect("+OK")
		other := c.call(c.servers[0]).send(asArrays("CLIENT SETINFO LIB-NAME node-redis")).expect("+OK")
		fail()
		c.expect(c.pass(3 * time.Second))
		unnamed.send(asArrays("GET " + down)).expect("-CLUSTERDOWN") // phpredis would take TRYAGAIN for a missing key
		named.send(asArrays("GET " + down)).expect("-TRYAGAIN The partition has no active")
		named.send(asArrays("MULTI", "INCR "+down, "EXEC")).expect("+OK", "-CLUSTERDOWN", "-EXECABORT")
		other.send(asArrays("GET " + down)).expect("-CLUSTERDOWN")
	})
}

func TestGoRedisIsKnownWithoutItsName(t *testing.T) {
	playHalfDown(t, func(c *cluster, k *caller, down, _ string, fail func()) {
		k.send(asArrays("hello 3")).next()
		fail()
		c.expect(c.pass(3 * time.Second))
		k.send(asArrays("get " + down)).expect("-ASK")
	})
}

// An old ioredis writes in lower case, as redis-rb does, and keeps its order only after MOVED.
func TestANamelessClientIsRedirectedBehindAWriteThatRan(t *testing.T) {
	play(t, fourNodes, func(c *cluster) {
		here, elsewhere := c.keyIn(0), ""
		for p := range c.latest.Partitions {
			if c.activeFor(c.keyIn(p)) != c.activeFor(here) {
				elsewhere = c.keyIn(p)
			}
		}
		k := c.call(c.activeFor(here))
		k.send(asArrays("incr "+here, "incr "+elsewhere, "del "+here)).expect(":1", "-MOVED", ":1")
	})
}

// After TRYAGAIN or CLUSTERDOWN, ioredis sends each command to a random node. Version 5 follows MOVED in order, but at once.
func TestIORedisIsToldToResendInOrder(t *testing.T) {
	playHalfDown(t, func(c *cluster, k *caller, down, live string, fail func()) {
		k.send(ioRedis5...).expect("+OK", "+OK")
		fail()
		c.expect(c.pass(3 * time.Second))
		c.world.ShortIO = 0
		began, here := c.world.Now(), fmt.Sprintf("-MOVED %d %s", resp.Slot([]byte(down)), c.servers[0].profile.Addr)
		k.send("SET "+down+" 1", "SET "+down+" 2", "DEL "+live).expect(here, here, ":0")
		k.send("SET "+down+" 1", "SET "+down+" 2").expect(here, here)
		if c.world.Now()-began < 150*ms {
			c.violate("nothing slows its resends")
		}
		k.send("MULTI", "SET "+down+" 1", "EXEC").expect("+OK", "-CLUSTERDOWN", "-EXECABORT")
	})
}

func TestIORedisPausesOnceHoweverManyPartitionsAreDown(t *testing.T) {
	const down = 8
	play(t, admin.Init{Nodes: 4, Partitions: down, Copies: 2, MinCopies: 2}, func(c *cluster) {
		var requests []string
		for p := range down {
			c.place(p, c.servers[0], c.servers[1])
			requests = append(requests, "GET "+c.keyIn(p))
		}
		k := c.call(c.servers[0]).send(ioRedis5...).expect("+OK", "+OK")
		kill(c, c.servers[1])
		kill(c, c.servers[3])
		c.expect(c.pass(5 * time.Second))
		c.world.ShortIO = 0
		began := c.world.Now()
		if k.send(requests...).expect(slices.Repeat([]string{"-MOVED"}, down)...); c.world.Now()-began > 200*ms {
			c.violate("the connection was held for %v", c.world.Now()-began)
		}
	})
}

// After ASK, ioredis sends an ASKING whose failure ends its process. Version 6 hangs up at a MOVED to the same node.
func TestIORedis6GetsTheRealErrorWithOrWithoutItsName(t *testing.T) {
	playHalfDown(t, func(c *cluster, nameless *caller, down, _ string, fail func()) {
		nameless.send(asArrays("hello 3")).next()
		nameless.send(asArrays("info")).next()
		named := c.call(c.servers[0]).send("CLIENT SETINFO LIB-NAME ioredis", "CLIENT SETINFO LIB-VER 6.2.0").expect("+OK", "+OK")
		fail()
		c.expect(c.pass(3 * time.Second))
		named.send(asArrays("get " + down)).expect("-CLUSTERDOWN")
		nameless.send(asArrays("get " + down)).expect("-CLUSTERDOWN")
	})
}

// After CLUSTERDOWN it would try for a second. It sends its 16 tries after TRYAGAIN within 0.4 s.
func TestRedisPysTriesLastThroughAShortOutage(t *testing.T) {
	playHalfDown(t, func(c *cluster, k *caller, down, _ string, fail func()) {
		k.send("CLIENT SETINFO LIB-NAME redis-py").expect("+OK")
		fail()
		c.expect(c.pass(3 * time.Second))
		began := c.world.Now()
		for range 16 {
			k.send("INCR " + down).expect("-TRYAGAIN")
		}
		if took := c.world.Now() - began; took < 600*ms {
			c.violate("they took %v", took)
		}
	})
}
