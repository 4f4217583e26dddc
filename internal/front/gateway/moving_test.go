package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/platform/host"
)

// taker is a successor that only notes what it is given.
type taker struct {
	taken []*moving.Moved
	old   bool
}

func (*taker) Takes(host.Socket) bool { return true }

func (*taker) ShowsTickets() bool { return true }

func (s *taker) Tracks() bool { return !s.old }

func (s *taker) Take(_ host.Socket, m *moving.Moved) { s.taken = append(s.taken, m) }

func TestAConnectionDoesNotMoveWhileItsWriteMayStillLand(t *testing.T) {
	w, successor := newWorld(t, gateway.Config{}), new(taker)
	invite := func() {
		for range w.Invitations() {
			w.pass(10 * ms)
		}
	}
	c := w.dial().says("SET a 0", "+OK")
	w.Cut(w.front, w.active("a"))
	c.send("INCR a")
	w.pass(10 * ms)
	w.SetSuccessor(successor)
	invite()
	c.expect("-UNKNOWN…").says("PING", "+PONG")
	if invite(); len(successor.taken) > 0 {
		t.Fatal("it has moved, so its next write could pass that one")
	}
	w.HealAll()
	w.pass(3 * time.Second)
	if invite(); len(successor.taken) != 1 || !successor.taken[0].Doubts {
		t.Fatalf("want it to have moved with its doubt, which WAIT reports: %+v", successor.taken)
	}
}

// prepared starts another gateway, and returns what it says to this one's briefing.
func (w *world) prepared(config gateway.Config) (err error) {
	var b *moving.Briefing
	w.front.Process().Go(func() { b = w.Briefing() })
	w.await(func() bool { return b != nil })
	p, done := w.NewMachine("next").Boot(), false
	next := must(gateway.Start(p, config, must(p.Listen("next:6379")), nil))
	p.Go(func() { err, done = next.Prepare(b), true })
	w.await(func() bool { return done })
	return err
}

func TestASuccessorMustReachTheNodesThoughNoClientIsConnected(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	w.dial().says("AUTH shop pohs", "+OK", "SET seat ada", "+OK").Close()
	w.pass(100 * ms)
	astray := w.config
	astray.Nodes = []string{"clients:7000"}
	if w.prepared(astray) == nil {
		t.Error("it is ready to take over")
	}
}

func TestASuccessorWithNoLoginKeepsToItsPredecessorsCluster(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	w.dial().says("AUTH shop pohs", "+OK", "SET seat ada", "+OK").Close()
	w.pass(100 * ms)
	w.restartAll() // and links that have no clients are not dialled again
	w.settle()
	astray := w.config
	astray.Nodes = []string{"clients:7000"}
	must(0, w.prepared(astray))
	w.dialFrom(w.clients, "next:6379").says("AUTH shop pohs", "+OK", "GET seat", `$"ada"`)
}

func TestACommandThatWaitsToStartKeepsItsTimeoutThroughAHandover(t *testing.T) {
	w, successor := newWorld(t, gateway.Config{Users: shop()}), new(taker)
	w.outage(func() {
		c, began := w.dial().says("AUTH shop pohs", "+OK").send("GET a"), w.Now() // which waits for a map
		w.pass(1500 * ms)
		w.SetSuccessor(successor)
		for range w.Invitations() {
			w.pass(10 * ms)
		}
		w.SetSuccessor(nil)
		c.goesOnAt(w.Gateway, w.front, successor.taken[0]).expect("-UNAVAILABLE…")
		if took := w.Now() - began; took > gateway.DefaultTimeout*11/10 {
			t.Errorf("it was answered after %v", took)
		}
	})
}
