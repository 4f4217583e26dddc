package gateway_test

import (
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/front/trail/trailtest"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/testing/simhost"
)

// keeper keeps the trail of a gateway's first connection, and counts that one's bytes as a kernel does.
type keeper struct {
	*trail.Memory
	host.Socket
	read, written uint64
	output        []byte
}

func newKeeper() *keeper {
	return &keeper{Memory: must(trail.Create(trailtest.File{}, 2))}
}

func (k *keeper) Keep(s host.Socket) *trail.Trail {
	if k.Socket != nil {
		return nil
	}
	k.Socket = s
	return k.NewTrail(k, k.read, k.written)
}

func (*keeper) Drop(*trail.Trail) {}

func (*keeper) Briefing() *moving.Briefing { return new(moving.Briefing) }

func (*keeper) KeepBriefing(*moving.Briefing) {}

func (k *keeper) Read(p []byte) (n int, more bool, err error) {
	n, more, err = k.Socket.Read(p)
	k.read += uint64(n)
	return n, more, err
}

func (k *keeper) Write(p []byte) (n int, err error) {
	n, err = k.Socket.Write(p)
	k.written, k.output = k.written+uint64(n), append(k.output, p[:n]...)
	return n, err
}

func newKeptWorld(t *testing.T) *world {
	return newWorld(t, gateway.Config{Keeper: newKeeper(), KeepsAll: true})
}

// crash kills the gateway, and gives the next the kept connection. Its unanswered writes all run afresh.
func (c *conn) crash() *conn {
	w := c.w
	w.t.Helper()
	w.front.Process().Kill()
	w.ResetOnHeal = 1 // so none that a cut has held up arrives as well
	k, config := w.config.Keeper.(*keeper), w.config
	remains := k.Remains(0, k.read, k.written)
	if remains == nil {
		w.t.Fatal("the connection cannot be kept")
	}
	m := &moving.Moved{Remains: remains}
	must(0, cbor.Unmarshal(remains.State, m))
	next := newKeeper()
	next.read, next.written, m.Input, config.Keeper = k.read, k.written, remains.Input, next
	return c.goesOnAt(must(gateway.Start(w.front.Boot(), config, nil, nil)), w.front, m)
}

// goesOnAt has a gateway adopt the connection. A simulated socket cannot change hands, so it gets another.
func (c *conn) goesOnAt(g *gateway.Gateway, on *simhost.Machine, m *moving.Moved) *conn {
	addr := on.Name() + ":1"
	l := must(on.Process().Listen(addr))
	on.Process().Go(func() { g.Adopt(must(l.Accept()), m) })
	c.Conn = c.w.dialFrom(c.w.clients, addr).Conn
	return c
}

func TestAWatchFromBeforeACrashEndsWithIt(t *testing.T) {
	w := newKeptWorld(t)
	cart, direct := w.keyApartFrom("seat"), w.dialer("seat")()
	c := w.dial().says("SET seat free", "+OK")
	w.Cut(w.front, w.active(cart))
	c.send("WATCH seat "+cart, "GET seat")
	w.pass(10 * ms)
	direct.says("SET seat bob", "+OK")
	c.crash()
	w.HealAll()
	c.expect("+OK", `$"…`).says("MULTI", "+OK", "SET seat ada", "+QUEUED", "EXEC", "N")
}

func TestAConnectionThatHasAskedForTheTimeInAWatchIsKept(t *testing.T) {
	newKeptWorld(t).dial().says("WATCH a", "+OK", "TIME", "*[…").crash().says("MULTI", "+OK", "INCR a", "+QUEUED", "EXEC", "N")
}

func TestAConnectionWhoseTransactionsOverlapIsKept(t *testing.T) {
	w := newKeptWorld(t)
	keys := [...]string{"a", w.keyApartFrom("a")}
	c := w.dial().says("SET a 0", "+OK", "SET "+keys[1]+" 0", "+OK")
	for _, key := range keys {
		w.Slow(w.front, w.active(key), 20*ms, 0)
	}
	begin := func(i int) { c.send("MULTI", "SET "+keys[i%2]+" "+strings.Repeat("x", 8<<10), "EXEC") }
	begin(0)
	c.expect("+OK", "+QUEUED")
	for i := 1; i < 64; i++ {
		w.pass(8 * ms)
		begin(i)
		c.expect("*[+OK]", "+OK", "+QUEUED")
	}
	c.crash().expect("*[+OK]").says("PING", "+PONG")
}

func TestACommandKeepsItsTimeoutThroughACrash(t *testing.T) {
	w := newKeptWorld(t)
	c := w.dial().says("SET a 0", "+OK")
	w.outage(func() {
		began := w.Now()
		c.send("GET a")
		w.pass(1500 * ms)
		c.crash().expect("-UNAVAILABLE…")
		if took := w.Now() - began; took < gateway.DefaultTimeout || took > gateway.DefaultTimeout*11/10 {
			t.Errorf("it was answered after %v", took)
		}
	})
	c.says("INCR a", ":1")
}
