package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/simhost"
)

func TestAPipelineRunsOnceAndInOrderThroughAFault(t *testing.T) {
	for name, strike := range map[string]func(*world, *simhost.Machine){
		"kill":        func(_ *world, m *simhost.Machine) { m.Process().Kill() },
		"freeze":      func(_ *world, m *simhost.Machine) { m.Process().Pause() },
		"reset links": func(_ *world, m *simhost.Machine) { m.Process().ResetConnections(1) },
		"restart all": func(w *world, _ *simhost.Machine) { w.restartAll() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{Timeout: 10 * time.Second})
			c, active := w.dial().says("SET a 0", "+OK"), w.active("a")
			var commands, replies []string
			for i := 1; i <= 200; i++ {
				if commands, replies = append(commands, "INCR a"), append(replies, fmt.Sprint(":", i)); i%20 == 0 {
					commands, replies = append(commands, "GET a"), append(replies, fmt.Sprintf(`$"%d"`, i))
				}
			}
			w.Slow(active, w.front, 30*ms, 0) // so the first writes are saved, and not yet answered
			c.send(commands...)
			w.pass(20 * ms)
			strike(w, active)
			if c.expect(replies...); w.Stats().Resent == 0 {
				t.Error("nothing was sent again")
			}
		})
	}
}

func TestAnOutageIsAnsweredInTimeAndInDoubtOnlyOnce(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, active := w.dial().says("SET a 0", "+OK"), w.active("a")
	w.Cut(w.front, active)
	began := w.Now()
	c.says("INCR a", "-UNKNOWN…", "GET a", "-UNAVAILABLE…")
	c.says("INCR a", "-UNAVAILABLE…")
	c.send(slices.Repeat([]string{"INCR a"}, 5000)...).expect(slices.Repeat([]string{"-UNAVAILABLE…"}, 5000)...)
	if took := w.Now() - began; took > 3*gateway.DefaultTimeout+100*ms {
		t.Errorf("three rounds took %s", took)
	}
	w.HealAll()
	c.says("SET a 10", "+OK")
	w.pass(5 * time.Second)
	c.says("GET a", `$"10"`)
	if s := w.Stats(); s.Unknown != 1 || s.Unavailable != 5002 {
		t.Errorf("it counted %d UNKNOWN and %d UNAVAILABLE", s.Unknown, s.Unavailable)
	}
}

func TestNothingStartsForAClientThatHasGone(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, stays := w.dial(), w.dial().says("SET a 0", "+OK")
	w.front.Process().Pause()
	c.send("INCR a").Close()
	w.pass(100 * ms)
	w.front.Process().Resume()
	w.pass(100 * ms)
	stays.says("GET a", `$"0"`)

	w.Cut(w.front, w.active("a"))
	w.front.Process().ResetConnections(1)
	c = w.dial().send("INCR a", "MSET a 1 {a}b 1", "GET a", "INCR a")
	w.pass(100 * ms)
	c.Close()
	w.pass(100 * ms)
	w.HealAll()
	w.pass(time.Second)
	w.dial().says("GET a", `$"0"`)
}

func TestAnIdleIDIsReplacedBeforeItExpires(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("INCR a", ":1")
	for _, m := range w.machines {
		m.Process().Kill()
	}
	w.pass(11 * time.Minute)
	for i := range w.machines {
		w.start(i)
	}
	w.settle()
	w.pass(2 * time.Second)
	c.says("INCR a", ":2")
}

func TestWithoutAMapItSaysWhyAndIsNotReady(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	ready := func() (err error) {
		done := false
		w.front.Process().Go(func() { err, done = w.Ready(), true })
		w.await(func() bool { return done })
		return err
	}
	if err := ready(); err != nil {
		t.Error(err)
	}
	for _, m := range w.machines {
		m.Process().Kill()
	}
	w.dial().says("AUTH shop pohs", "+OK", "PING", "+PONG", "SET a 1", "-UNAVAILABLE The gateway has no map of the cluster: …", "DBSIZE", "-UNAVAILABLE…")
	if ready() == nil {
		t.Error("it is ready with no node")
	}
}

func TestDrainingAnswersWhatHasBegun(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	idle, writing, queuing := w.dial().says("SET a 0", "+OK"), w.dial(), w.dial().says("MULTI", "+OK", "INCR a", "+QUEUED")
	w.Slow(w.active("a"), w.front, 550*ms, 0)
	writing.send("INCR a")
	w.pass(510 * ms) // a pause, so that the next is no part of its pipeline
	drained := false
	w.front.Process().Go(func() { w.Drain(); drained = true })
	idle.expectEnd()
	writing.send("INCR a").expect(":1").expectEnd()
	queuing.says("EXEC", "*[:2]").expectEnd()
	w.await(func() bool { return drained })
	w.dialFrom(w.clients, w.active("a").Name()+":7000").says("GET a", `$"2"`)
}

func TestReadsAndWritesOfAHotKeyShareRoundTripsAndKeepTheirOrder(t *testing.T) {
	const pairs, roundTrip = 500, 20 * ms
	w := newWorld(t, gateway.Config{})
	c, active := w.dial().says("SET a 0", "+OK"), w.active("a")
	w.Slow(active, w.front, roundTrip, 0)
	alternate := func(from int) (replies []string) {
		for i := from; i < from+pairs; i++ {
			c.send("GET a", "INCR a")
			replies = append(replies, fmt.Sprintf(`$"%d"`, i), fmt.Sprint(":", i+1))
		}
		return replies
	}
	began := w.Now()
	c.expect(alternate(0)...)
	trips := (w.Now() - began) / roundTrip
	if t.Log(int(trips), "round trips"); trips > pairs/10 {
		t.Errorf("%d pairs took %d round trips", pairs, trips)
	}

	replies := alternate(pairs)
	w.pass(roundTrip * 3 / 2) // so that they are saved, and not yet answered
	active.Process().Kill()
	if c.expect(replies...); w.Stats().Resent < pairs {
		t.Errorf("only %d were sent again", w.Stats().Resent)
	}

	for _, m := range w.machines {
		w.Cut(w.front, m)
	}
	c.says("INCR a", "-UNKNOWN…", "GET a", "-UNAVAILABLE…")
}

func TestANumberedReadIsToldThatItsIDWasLost(t *testing.T) {
	const lost = "-UNKNOWN The cluster has been restored…"
	w := newWorld(t, gateway.Config{Timeout: 2 * time.Minute})
	b, c := w.backUp(), w.dial()
	for range 50 { // a client that is held up, and whose replies are small, gets its reads numbered
		c.send("GET a", "DEL a").expect("_", ":0")
	}
	w.active("a").Process().Pause()
	c.send("INCR a", "GET a")
	w.pass(10 * ms)
	w.restore(b)
	c.expect(lost, lost).says("GET a", "_", "INCR a", ":1")
}
