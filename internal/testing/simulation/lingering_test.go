package simulation

import (
	"testing"
	"time"
)

// refusedByHeir returns connections that a node has refused these requests on, just before it became their active.
func (c *cluster) refusedByHeir(requests ...string) (callers []*caller) {
	heir, _ := c.replicas()
	for _, request := range requests {
		callers = append(callers, c.call(heir).send(request).expect("-MOVED"))
	}
	c.moveChannelTo(heir)
	c.expect(c.pass(200 * ms))
	return callers
}

func TestTheLatePartOfAPipelineDoesNotOvertakeTheRefusedPart(t *testing.T) {
	for _, tail := range [][]string{{"SET k 2", "-MOVED"}, {"GET k", "-MOVED"}, {"FLUSHALL", "-TRYAGAIN"}, {"DBSIZE", "-TRYAGAIN"}} {
		t.Run(tail[0], func(t *testing.T) {
			play(t, onePartition, func(c *cluster) {
				k := c.refusedByHeir("SET k 1")[0]
				k.send(tail[0]).expect(tail[1])
				k.send("SET k 1", "DEL k").expect("+OK", ":1")
			})
		})
	}
}

func TestALingeringRefusalStarvesNobody(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		pool := c.refusedByHeir("GET a", "GET b", "GET c")
		pool[0].send("GET new").expect("-MOVED")
		pool[1].send("GET new", "GET other").expect("_", "_") // sent again on another connection
		pool[2].send("GET d").expect("-MOVED")
		c.expect(c.pass(350 * ms))
		pool[2].send("GET e").expect("_") // nothing is sent again
	})
}

func TestARefusalStandsUntilTheTransactionBehindItEnds(t *testing.T) {
	playHalfDown(t, func(c *cluster, k *caller, down, live string, fail func()) {
		fail()
		c.expect(c.pass(3 * time.Second))
		c.world.ShortIO = 0
		k.send("GET "+down, "MULTI", "INCR "+live).expect("-CLUSTERDOWN", "+OK", "+QUEUED")
		k.send("EXEC").expect("-TRYAGAIN")
		k.send("EXISTS " + live).expect(":0")
		c.expect(c.pass(time.Second)) // for which that refusal lingers
		k.send("DEL " + live).expect(":0")
	})
}

func TestARefusalLingersOnlyOnItsPartition(t *testing.T) {
	playHalfDown(t, func(c *cluster, k *caller, down, live string, fail func()) {
		fail()
		c.expect(c.pass(3 * time.Second))
		k.send("GET "+down, "DEL "+live).expect("-CLUSTERDOWN").next()
		k.send("GET " + live).expect("_")
	})
}

func TestARefusalLingersForARequestThatHasBegunToArrive(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		k := c.refusedByHeir("SET k 1")[0]
		c.clients.Go(func() { _, _ = k.conn.Write([]byte("SET k")) })
		c.expect(c.pass(2 * time.Second))
		k.send(" 2").expect("-MOVED")
	})
}

func TestALateWriteDoesNotOvertakeOneThatWasRefusedForAnotherPartitionsSake(t *testing.T) {
	playHalfDown(t, func(c *cluster, k *caller, down, live string, fail func()) {
		fail()
		c.expect(c.pass(3 * time.Second))
		c.world.ShortIO = 0
		k.send("SET "+down+" 1", "SET "+live+" 1").expect("-CLUSTERDOWN", "-TRYAGAIN")
		c.expect(c.pass(200 * ms))
		k.send("SET " + live + " 2").expect("-TRYAGAIN")
		k.send("SET "+live+" 1", "DEL "+live).expect("+OK", ":1")
	})
}

// phpredis takes TRYAGAIN for a missing key.
func TestARefusedFlushHoldsUpOnlyWrites(t *testing.T) {
	playHalfDown(t, func(c *cluster, k *caller, _, live string, fail func()) {
		fail()
		c.expect(c.pass(3 * time.Second))
		k.send("FLUSHALL").expect("-")
		c.expect(c.pass(100 * ms))
		k.send("GET " + live).expect("_")
		k.send("SET " + live + " v").expect("-")
	})
}
