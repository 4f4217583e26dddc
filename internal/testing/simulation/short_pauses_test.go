package simulation

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestPausesThatAreTooShortForAFailoverLengthenNoLife(t *testing.T) {
	plot := func(c *cluster) {
		c.keepsLife(func() {
			for range 4 {
				c.stopClocksFor(150*ms, c.active())
			}
		})
	}
	onThree(t, newRun(1, nil), plot)
	underSeeds(t, "idle", 4, func(t *testing.T, r *run) { onThree(t, r, plot) })
}

func TestShortPausesOfABusyActiveDoNotAddUpAndEndNoHoldEarly(t *testing.T) {
	holdThroughPauses(t, func(shopper *caller) (func(string), string) {
		return func(command string) { shopper.send(command) }, "+OK"
	})
}

func TestShortPausesEndNoHoldEarlyThatCameOnALink(t *testing.T) {
	holdThroughPauses(t, func(shopper *caller) (func(string), string) {
		w, number := shopper.openID(0), 0
		return func(command string) {
			number++
			w.write(number, number, command)
		}, "*[:"
	})
}

// holdThroughPauses gives each hold as the active wakes, before any peer can have told it of the pause.
func holdThroughPauses(t *testing.T, connect func(*caller) (send func(command string), reply string)) {
	const life, pause, holds = time.Minute, 45 * ms, 12
	underSeeds(t, "busy", 4, func(t *testing.T, r *run) {
		onThree(t, r, func(c *cluster) {
			c.expect(c.pass(time.Second))
			s, epoch := c.active(), c.latest.Entries[0].Epoch
			shopper := c.call(s)
			send, reply := connect(shopper)
			var given []time.Duration
			for i := range holds {
				s.Process().PauseWithClock()
				c.expect(c.pass(pause - 2*ms))
				given = append(given, c.world.Now())
				send(fmt.Sprintf("SET hold%d ann PX %d", i, life.Milliseconds()))
				c.expect(c.pass(2 * ms))
				s.Process().Resume()
				shopper.expect(reply)
				c.expect(c.pass(100 * ms))
				for j, at := range given {
					c.expectLife(shopper, fmt.Sprint("hold", j), at, life)
				}
			}
			for i := range holds { // a life of nothing gets no margin
				shopper.send(fmt.Sprintf("PEXPIRE hold%d 0", i), fmt.Sprint("EXISTS hold", i)).expect(":1", ":0")
			}
			if c.latest.Entries[0].Epoch != epoch {
				c.violate("the pauses were long enough for a failover")
			}
		})
	})
}

func (c *cluster) expectLife(client *caller, key string, given, life time.Duration) {
	asked := c.world.Now()
	left, err := strconv.Atoi(strings.TrimPrefix(client.send("PTTL "+key).next().String(), ":"))
	c.expect(err)
	least := asked + time.Duration(left-1)*ms - given - life
	most, slewed := least+c.world.Now()-asked+2*ms, (asked-given)*15/1000
	if least > 250*ms || most < -slewed {
		c.violate("%s has gained between %v and %v", key, least, most)
	}
}
