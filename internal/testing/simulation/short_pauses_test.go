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

// The clock files are then from before the pause, unless it has been noticed and saved.
func TestAPowerCutJustAfterAPauseEndsNoHoldEarly(t *testing.T) {
	plot := func(pause, served time.Duration) func(*cluster) {
		return func(c *cluster) {
			c.askActive("+OK", "SET earlier ann EX 60")
			c.expect(c.pass(time.Second + time.Duration(c.rand.IntN(250))*ms))
			s := c.active()
			shopper := c.call(s)
			s.Process().PauseWithClock()
			c.expect(c.pass(pause))
			s.Process().Resume()
			c.expect(c.pass(served))
			given := c.world.Now()
			shopper.send("SET hold ann EX 60").expect("+OK")
			c.stopAllFor(0, func() {})
			c.expectLife(c.call(c.active()), "hold", given, time.Minute)
		}
	}
	underSeeds(t, "three copies", 4, func(t *testing.T, r *run) { onThree(t, r, plot(45*ms, 0)) })
	underSeeds(t, "one copy", 4, func(t *testing.T, r *run) { onALoneNode(t, r, plot(100*ms, 0)) })
	underSeeds(t, "a long pause", 4, func(t *testing.T, r *run) { onALoneNode(t, r, plot(200*ms, 80*ms)) })
}
