package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestASweepDoesNotOvertakeARedirectedWriteAtTheNewActive(t *testing.T) {
	for _, sweep := range []string{"FLUSHALL", "DBSIZE"} {
		t.Run(sweep, func(t *testing.T) {
			play(t, onePartition, func(c *cluster) {
				heir, _ := c.replicas()
				callers := make([]*caller, 600)
				for i := range callers {
					callers[i] = c.call(heir)
				}
				c.call(c.activeFor("k")).send("SET old v").expect("+OK")
				beforeMove := make([]bool, len(callers)) // whether the sweep was sent to a node with nothing to cover
				for i, k := range callers {
					for part, request := range []string{fmt.Sprint("SET k ", i), sweep} {
						gap := 8 << (i / 200) // only the last gap outlasts a redirect's wait for the rest of its pipeline
						c.world.After(time.Duration(i%200+gap*part)*ms, func() {
							beforeMove[i] = heir.node.Map().Entries[0].Active.Node != heir.id
							c.clients.Go(func() { _, _ = fmt.Fprintf(k.conn, "%s\r\n", request) })
						})
					}
				}
				c.expect(c.pass(20 * ms))
				c.moveChannelTo(heir)
				refused := false
				for i, k := range callers {
					write, swept := k.next().String(), k.next().String()
					coveredNothing := i >= 400 && (swept == ":0" || sweep == "FLUSHALL" && beforeMove[i])
					if write != "+OK" && !strings.HasPrefix(swept, "-") && !coveredNothing {
						c.violate("the write got %s, and the sweep %s", write, swept)
					}
					refused = refused || strings.HasPrefix(write, "-MOVED") && strings.HasPrefix(swept, "-UNAVAILABLE")
				}
				if !refused {
					c.violate("no sweep was refused behind a redirected write")
				}
				c.call(heir).send("DEL k").expect(":")
			})
		})
	}
}

func TestAPipelineThatIsWrittenInPiecesKeepsItsOrderAtAMove(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		heir, _ := c.replicas()
		callers := make([]*caller, 200)
		for i := range callers {
			callers[i] = c.call(heir)
		}
		for i, k := range callers {
			for part, delay := range []int{0, 8, 36} { // the last comes 8 ms after the redirect
				c.world.After(time.Duration(i+delay)*ms, func() {
					c.clients.Go(func() { _, _ = fmt.Fprintf(k.conn, "LPOS k %d-%d\r\n", i, part) })
				})
			}
		}
		c.expect(c.pass(48 * ms))
		c.moveChannelTo(heir)
		redirected := 0
		for _, k := range callers {
			if strings.HasPrefix(k.next().String(), "-MOVED") {
				k.expect("-MOVED", "-MOVED")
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

// redis-rb follows only three redirects. If it came back within 20 ms, both nodes would repeat theirs.
func TestAClientThatAMoveSendsBackIsServedAtOnce(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		first, second := c.replicas()
		atFirst, atSecond := c.call(first), c.call(second).send("INCR k").expect("-MOVED")
		c.moveChannelTo(second)
		atFirst.send("INCR k").expect("-MOVED")
		c.moveChannelTo(first)
		began := c.world.Now()
		if atSecond.send("INCR k").expect("-MOVED"); c.world.Now()-began < 20*ms {
			c.violate("it was sent back after %v", c.world.Now()-began)
		}
		atFirst.send("INCR k").expect(":1")
	})
}

// Some of the pops wait for the rest of their pipeline at the first move. That must not use up their wait at the second.
func TestAPopThatSawItsPartitionComeAwaitsItsPipelineWhenItLeaves(t *testing.T) {
	play(t, onePartition, func(c *cluster) {
		heir, next := c.replicas()
		callers := make([]*caller, 100)
		for i := range callers {
			callers[i] = c.call(heir)
		}
		sendIn := func(d time.Duration, k *caller, request string) {
			c.world.After(d, func() { c.clients.Go(func() { _, _ = fmt.Fprintf(k.conn, "%s\r\n", request) }) })
		}
		for i, k := range callers {
			sendIn(time.Duration(i)*ms, k, "BLPOP q 2")
		}
		c.expect(c.pass(20 * ms))
		c.moveChannelTo(heir)
		c.expect(c.pass(500 * ms))
		blocked := slices.DeleteFunc(callers, func(k *caller) bool { return len(k.replies) > 0 })
		for _, k := range blocked {
			for piece := range 9 {
				sendIn(time.Duration(8*piece)*ms, k, "GET a")
			}
			sendIn(72*ms, k, "PUBLISH ch after")
		}
		c.expect(c.pass(4 * ms))
		c.moveChannelTo(next)
		for _, k := range blocked {
			k.expect("N") // forwarded, since a message is behind it
		}
		if len(blocked) == 0 || len(blocked) == len(callers) {
			c.violate("%d pops blocked, so none met the first move", len(blocked))
		}
	})
}
