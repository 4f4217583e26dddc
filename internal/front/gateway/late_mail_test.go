package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/simhost"
)

func (c *conn) publishesInTransaction(channels ...string) *conn {
	c.says("MULTI", "+OK", "INCR a", "+QUEUED")
	for _, channel := range channels {
		c.says("PUBLISH "+channel+" late", "+QUEUED")
	}
	return c.send("EXEC")
}

func (w *world) allBut(spared *simhost.Machine, f func(*simhost.Machine)) {
	for _, m := range w.machines {
		if m != spared {
			f(m)
		}
	}
}

func TestANodePostsTheMessagesOfATransactionThatItLeftInDoubt(t *testing.T) {
	pause, resume := func(m *simhost.Machine) { m.Process().Pause() }, func(m *simhost.Machine) { m.Process().Resume() }
	run := func(name string, test func(w *world, active *simhost.Machine, sub, pub *conn)) {
		t.Run(name, func(t *testing.T) {
			atEachLevel(t, gateway.Config{Timeout: 10 * time.Second}, func(w *world) {
				test(w, w.active("a"), w.dial().says("SUBSCRIBE c", "*[…", "SUBSCRIBE d", "*[…"), w.dialer("a")().says("SET a 0", "+OK"))
			})
		})
	}
	run("its replicas pause", func(w *world, active *simhost.Machine, sub, pub *conn) {
		w.allBut(active, pause)
		pub.publishesInTransaction("c").expect("-UNKNOWN…")
		w.allBut(active, resume)
		w.dial().says("GET a", `$"1"`)
		sub.expect(message("c", "late")).hearsNothing()
	})
	run("its successor saves it", func(w *world, active *simhost.Machine, sub, pub *conn) {
		w.allBut(active, func(m *simhost.Machine) { w.CutOneWay(m, active) })
		pub.publishesInTransaction("c")
		w.pass(5 * ms) // so that the record arrives, and no answer does
		w.allBut(active, func(m *simhost.Machine) { w.Cut(active, m) })
		pub.expect("-UNKNOWN…")
		w.pass(5 * time.Second)
		w.HealAll()
		w.dial().says("GET a", `$"1"`)
		sub.expect(message("c", "late")).hearsNothing()
	})
	run("its client goes", func(w *world, active *simhost.Machine, sub, _ *conn) {
		app := w.NewMachine("app").Boot()
		pub := w.dialFrom(app, active.Name()+":7000")
		w.allBut(active, pause)
		pub.publishesInTransaction("c")
		w.pass(5 * ms)
		app.ResetConnections(1)
		w.pass(5 * ms)
		w.allBut(active, resume)
		w.dial().says("GET a", `$"1"`)
		sub.expect(message("c", "late")).hearsNothing()
	})
	run("a later message follows", func(w *world, active *simhost.Machine, sub, pub *conn) {
		w.allBut(active, pause)
		pub.publishesInTransaction("c", "d").expect("-UNKNOWN…")
		want := message("c", "late")
		pub.says("PUBLISH c next", behindDoubt)
		w.allBut(active, resume)
		w.dial().says("GET a", `$"1"`)
		first, second := sub.next().String(), sub.next().String()
		sub.hearsNothing()
		if min(first, second) != want || max(first, second) != message("d", "late") {
			w.t.Errorf("the subscriber heard %s and %s", first, second)
		}
	})
}
