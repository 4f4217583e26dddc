package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/simhost"
)

// drain begins one, and returns a function that waits for its end.
func (w *world) drain() (await func()) {
	drained := false
	w.front.Process().Go(func() { w.Drain(); drained = true })
	return func() { w.await(func() bool { return drained }) }
}

func TestADrainCutsNoPipeline(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	direct := w.dialer("a")()
	waiting, sending := w.dial().says("SET a 0", "+OK"), w.dial()
	w.Slow(w.active("a"), w.front, 5*ms, 0)
	waiting.send("INCR a", "EXISTS a", "INCR a")
	sending.send("INCR {a}b") // the first part of a pipeline
	w.pass(2 * ms)
	drained := w.drain()
	w.pass(30 * ms)
	sending.send("INCR {a}b").expect(":1", ":2").send("INCR {a}b").expectEnd()
	waiting.expect(":1", ":1", ":2").expectEnd()
	drained()
	direct.says("MGET a {a}b", `*[$"2" $"2"]`)
}

func TestADrainAnswersEveryWriteOfAClientWithALeftoverWatch(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	direct, c := w.dialer("a")(), w.dial().says("WATCH a", "+OK")
	w.Slow(w.active("a"), w.front, 20*ms, 0)
	drained, answered := w.drain(), 0
	for ; ; answered++ {
		if _, err := c.send("INCR a").receive(); err != nil {
			break
		}
	}
	drained()
	direct.says("GET a", fmt.Sprintf(`$"%d"`, answered))
}

func TestADrainDeliversRepliesThatAreOnTheirWay(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	apps := w.NewMachine("apps")
	c := w.dialFrom(apps.Boot(), plainAddr).says("SET a 0", "+OK")
	w.ResetOnHeal = 0
	w.CutOneWay(w.front, apps)
	c.send(slices.Repeat([]string{"INCR a"}, 50)...)
	w.pass(100 * ms)
	await := w.drain()
	w.pass(time.Second)
	if w.Stats().Connections == 0 {
		t.Fatal("it was closed with its replies unsent, which the client's next byte would destroy")
	}
	c.send("INCR a")
	w.HealAll()
	for i := range 50 {
		c.expect(fmt.Sprint(":", i+1))
	}
	c.expectEnd()
	await()
}

func TestCommandsRunIfTheirClientShutsItsSocketStraightAfterThem(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.Slow(w.active("a"), w.front, 100*ms, 0)
	w.dial().send(slices.Repeat([]string{"INCR a"}, 20)...).Close()
	w.pass(time.Second)
	if w.dial().says("GET a", `$"20"`); w.Stats().Connections != 1 {
		t.Error("the connection is still open")
	}
}

func TestAPopThatHasBeenSentOutlastsAnyOutage(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	active, pusher := w.active("q"), w.dialer("q")()
	w.dial().says("DEL q", ":0") // which opens the gateway's id
	c := w.dial().blocks("BLPOP q 1")
	w.Slow(active, w.front, 50*ms, 0)
	pusher.says("RPUSH q 0", ":1")
	w.pass(70 * ms)
	pusher.says("LLEN q", ":0") // the pop is saved, and not yet answered
	w.outage(func() { w.pass(10 * time.Second) })
	c.expect(pair("q", "0"))
}

func TestAPopIsNotSentToAPartitionThatHasNotAnswered(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("RPUSH q 1", ":1")
	w.outage(func() { c.says("BLPOP q 0.1", "-UNAVAILABLE…") })
	c.says("LLEN q", ":1")
}

func TestAClientThatHangsUpBehindALongPipelineTakesNothing(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().blocks("BLPOP q 0", "SET {q}note "+strings.Repeat("x", 200<<10), "PING").Close()
	w.pass(100 * ms)
	c := w.dial().says("RPUSH q 1", ":1")
	w.pass(100 * ms)
	c.says("LLEN q", ":1", "EXISTS {q}note", ":0")
}

func TestAPopWaitsForTheFirstMap(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	var long *conn
	w.outage(func() {
		long = w.dial().says("AUTH shop pohs", "+OK").send("BLPOP q 0")
		began := w.Now()
		w.dial().says("AUTH shop pohs", "+OK", "BLPOP q 2", "-UNAVAILABLE The gateway has no map…")
		if took := w.Now() - began; took < 2*time.Second+gateway.DefaultTimeout {
			t.Errorf("it gave up after %s", took)
		}
	})
	w.dial().says("AUTH shop pohs", "+OK", "RPUSH q 1", ":1")
	long.expect(pair("q", "1"))
}

func TestAPopInFlightIsAnsweredThoughItsClientHasShutItsSocket(t *testing.T) {
	for _, ran := range []bool{true, false} {
		t.Run(fmt.Sprint("ran ", ran), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			active, pusher := w.active("q"), w.dialer("q")()
			w.dial().says("DEL q", ":0") // which opens the gateway's id
			c := w.dial().blocks("BLPOP q 0")
			w.Slow(active, w.front, 50*ms, 0)
			pusher.says("RPUSH q 0", ":1")
			if !ran {
				w.CutOneWay(w.front, active)
			}
			w.pass(70 * ms) // the pop has been sent
			simhost.CloseWrite(c.Conn)
			if ran {
				c.expect(pair("q", "0")).expectEnd()
				return
			}
			w.pass(10 * ms)
			w.front.Process().Pause()
			active.Process().ResetConnections(1)
			w.front.Process().Resume()
			w.pass(2 * time.Second)
			w.HealAll()
			c.expectEnd()
			w.dial().says("LLEN q", ":1")
		})
	}
}

func TestAHalfClosedClientThatPausesInReadingGetsEveryReply(t *testing.T) {
	const count = 1500
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("SET a "+strings.Repeat("v", 20<<10), "+OK").send(slices.Repeat([]string{"GET a"}, count)...)
	simhost.CloseWrite(c.Conn)
	for range count / 10 {
		c.expect(slices.Repeat([]string{`$"vvv…`}, 10)...)
		w.pass(60 * ms)
	}
	c.expectEnd()
}

func TestADrainGivesUpOnAPopThatCannotBeAnswered(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	active, pusher := w.active("q"), w.dialer("q")()
	w.dial().says("DEL q", ":0")
	c := w.dial().blocks("BLPOP q 0")
	w.Slow(active, w.front, 50*ms, 0)
	pusher.says("RPUSH q 0", ":1")
	w.pass(70 * ms)
	w.Cut(w.front, active)
	w.drain()
	c.expect("-UNKNOWN…").expectEnd()
}

func TestADrainOutwaitsAPacketThatIsResent(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().send("INCR a") // the first part of a pipeline
	w.pass(2 * ms)
	drained := w.drain()
	w.pass(300 * ms)
	c.send("INCR a").expect(":1", ":2").expectEnd()
	drained()
}

func TestAStopHoldsNoReplyPastTheTimeout(t *testing.T) {
	for name, form := range map[string]struct{ timeout, takes, pingEvery time.Duration }{
		"a short timeout":        {timeout: 250 * ms},
		"pings":                  {gateway.DefaultTimeout, 0, 300 * ms},
		"pings and a slow write": {gateway.DefaultTimeout, 910 * ms, 300 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{Timeout: form.timeout})
			c := w.dial().says("SET a 0", "+OK")
			w.Slow(w.active("a"), w.front, form.takes+5*ms, 0)
			began := w.Now()
			c.send("INCR a")
			w.pass(ms)
			w.front.Process().Go(func() { w.WindDown(); w.Drain() })
			w.clients.Go(func() {
				for err := error(nil); form.pingEvery > 0 && err == nil; w.clients.Sleep(form.pingEvery) {
					_, err = c.Write([]byte("PING\r\n"))
				}
			})
			if c.expect(":1"); w.Now()-began > form.timeout+10*ms {
				t.Errorf("it took %v", w.Now()-began)
			}
		})
	}
}
