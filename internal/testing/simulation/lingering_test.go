package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/control/admin"
)

// leaveAlone kills the other nodes until this one refuses commands, and starts them again.
func (c *cluster) leaveAlone(survivor *server) {
	for _, s := range c.others(survivor) {
		kill(c, s)
	}
	c.expect(c.pass(3 * time.Second))
	for _, s := range c.others(survivor) {
		s.start()
	}
}

// refusedInAnOutage returns connections that a node has refused these requests on, just before their partition came back.
func (c *cluster) refusedInAnOutage(requests ...string) (callers []*caller) {
	active := c.activeFor("k")
	c.leaveAlone(active)
	for range 500 {
		var round []*caller
		for _, request := range requests {
			k := c.call(active).send(request)
			if !strings.HasPrefix(k.next().String(), "-CLUSTERDOWN") {
				c.expect(c.pass(150 * ms))
				return callers
			}
			round = append(round, k)
		}
		callers = round
		c.expect(c.pass(20 * ms))
	}
	c.violate("the partition did not come back")
	return callers
}

func TestTheLatePartOfAPipelineDoesNotOvertakeTheRefusedPart(t *testing.T) {
	for _, tail := range []string{"SET k 2", "GET k", "FLUSHALL", "DBSIZE"} {
		t.Run(tail, func(t *testing.T) {
			play(t, onePartition, func(c *cluster) {
				k := c.refusedInAnOutage("SET k 1")[0]
				k.send(tail).expect("-CLUSTERDOWN")
				k.send("SET k 1", "DEL k").expect("+OK", ":1")
			})
		})
	}
}

func TestARefusalLingersForHalfASecond(t *testing.T) {
	playHalfDown(t, func(c *cluster, k *caller, down, live string, fail func()) {
		fail()
		c.expect(c.pass(3 * time.Second))
		k.send("SET "+down+" 1", "SET "+live+" 1").expect("-CLUSTERDOWN", "-TRYAGAIN")
		c.expect(c.pass(450 * ms))
		k.send("SET " + live + " 2").expect("-TRYAGAIN")
		c.expect(c.pass(100 * ms))
		k.send("SET " + live + " 3").expect("+OK")
	})
}

func TestALateWriteThatDiffersOnlyAtItsEndIsNotTakenForAResend(t *testing.T) {
	for name, write := range map[string]string{"a long value": "SET k " + strings.Repeat("v", 5000), "many arguments": "MSET" + strings.Repeat(" k v", 20)} {
		t.Run(name, func(t *testing.T) {
			play(t, onePartition, func(c *cluster) {
				k := c.refusedInAnOutage(write + "1")[0]
				k.send(write + "2").expect("-CLUSTERDOWN")
				k.send(write+"1", "DEL k").expect("+OK", ":1")
			})
		})
	}
}

func TestALateTransactionIsNotTakenForAResend(t *testing.T) {
	playHalfDown(t, func(c *cluster, k *caller, down, up string, fail func()) {
		fail()
		c.expect(c.pass(3 * time.Second))
		k.send("SET "+down+" 1", "MULTI", "SET "+up+" 1", "EXEC").expect("-", "+OK", "+QUEUED", "-TRYAGAIN")
		c.expect(c.pass(200 * ms))
		k.send("MULTI", "SET "+up+" 2", "EXEC").expect("+OK", "+QUEUED", "-TRYAGAIN")
		k.send("MULTI", "SET "+up+" 1", "EXEC").expect("+OK", "+QUEUED", "*[+OK]")
	})
}

func TestANewRefusalLingersThoughItsPipelineAlsoMetAnOldOne(t *testing.T) {
	play(t, admin.Init{Nodes: 3, Partitions: 2, Copies: 2, MinCopies: 2}, func(c *cluster) {
		active, first, second := c.servers[0], c.keyIn(0), c.keyIn(1)
		c.place(0, active, c.servers[1])
		c.place(1, active, c.servers[1])
		c.leaveAlone(active)
		c.world.ShortIO = 0
		var last *caller
		for i := 0; c.violation == nil; i++ {
			k := c.call(active)
			k.send(fmt.Sprint("LPOS ", first, " a", i)).next()
			k.send(fmt.Sprint("LPOS ", first, " b", i), "GET "+second).next()
			if !strings.HasPrefix(k.next().String(), "-CLUSTERDOWN") || i == 500 {
				break
			}
			last = k
			c.expect(c.pass(20 * ms))
		}
		c.expect(c.pass(150 * ms))
		last.send("SET " + second + " 2").expect("-CLUSTERDOWN")
	})
}

func TestASweepDoesNotOvertakeARedirectedWriteAtTheNewActive(t *testing.T) {
	for _, sweep := range []string{"FLUSHALL", "DBSIZE"} {
		t.Run(sweep, func(t *testing.T) {
			play(t, onePartition, func(c *cluster) {
				heir, _ := c.replicas()
				callers := make([]*caller, 200)
				for i := range callers {
					callers[i] = c.call(heir)
				}
				for i, k := range callers {
					for part, request := range []string{fmt.Sprint("SET k ", i), sweep} {
						c.world.After(time.Duration(i+8*part)*ms, func() {
							c.clients.Go(func() { _, _ = fmt.Fprintf(k.conn, "%s\r\n", request) })
						})
					}
				}
				c.expect(c.pass(20 * ms))
				c.moveChannelTo(heir)
				refused := false // only the first is, since the others pass for its resend
				for _, k := range callers {
					write, swept := k.next().String(), k.next().String()
					refused = refused || strings.HasPrefix(write, "-MOVED") && strings.HasPrefix(swept, "-TRYAGAIN")
				}
				if !refused {
					c.violate("every sweep ran")
				}
			})
		})
	}
}

func TestAPipelineThatIsWrittenInPiecesKeepsItsOrderAtAMove(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		heir, _ := c.replicas()
		callers := make([]*caller, 200)
		for i := range callers {
			callers[i] = c.call(heir).send("CLIENT SETINFO LIB-NAME go-redis").expect("+OK")
		}
		for i, k := range callers {
			for part := range 2 {
				c.world.After(time.Duration(i+8*part)*ms, func() {
					c.clients.Go(func() { _, _ = fmt.Fprintf(k.conn, "LPOS k %d-%d\r\n", i, part) })
				})
			}
		}
		c.expect(c.pass(20 * ms))
		c.moveChannelTo(heir)
		redirected := 0
		for _, k := range callers {
			if strings.HasPrefix(k.next().String(), "-MOVED") {
				k.expect("-MOVED")
				redirected++
			}
		}
		if redirected == 0 || redirected == len(callers) {
			c.violate("%d were redirected, so none met the move", redirected)
		}
	})
}

func TestAnOldRedirectDoesNotTurnAClientAwayFromTheActive(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		heir, _ := c.replicas()
		k := c.call(heir).send("GET a").expect("-MOVED")
		c.moveChannelTo(heir)
		c.expect(c.pass(50 * ms))
		k.send("GET b").expect("_")
	})
}

func TestALingeringRefusalStarvesNobody(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		pool := c.refusedInAnOutage("GET a", "GET b", "GET c")
		pool[0].send("GET new").expect("-CLUSTERDOWN")
		pool[1].send("GET new", "GET other").expect("_", "_") // sent again on another connection
		pool[2].send("GET d").expect("-CLUSTERDOWN")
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
		k := c.refusedInAnOutage("SET k 1")[0]
		c.clients.Go(func() { _, _ = k.conn.Write([]byte("SET k")) })
		c.expect(c.pass(2 * time.Second))
		k.send(" 2").expect("-CLUSTERDOWN")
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
