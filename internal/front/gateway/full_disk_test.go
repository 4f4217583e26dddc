package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/replica/admit"
)

// fillJournals leaves the disks no room, and uses up the journals' share for deletes. It returns a client whose last
// delete has timed out.
func (w *world) fillJournals() *conn {
	const keys = 4000
	c := w.dial()
	for i := range keys {
		c.send(fmt.Sprint("SET {k}", i, " v"))
	}
	for range keys {
		c.expect("+OK")
	}
	for _, m := range w.machines {
		m.Disk().Capacity = 0
	}
	w.pass(3 * time.Second)
	for i := 0; c.send(fmt.Sprint("DEL {k}", i)).next().String() == ":1"; i++ {
		if i > 2800 {
			w.pass(10 * ms) // for the limit to be heard of
		}
	}
	return c
}

// loseAnswers breaks the links while requests that are sent again and again are on their way.
func (w *world) loseAnswers() {
	node := w.active("{k}")
	w.CutOneWay(node, w.front)
	w.pass(30 * ms)
	node.Process().ResetConnections(1)
	w.HealAll()
}

func TestWhatWaitsForAFullDiskHoldsUpNoOtherClientsReads(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	reader := w.dial().says("SET {k}kept v", "+OK", "SET {k}doomed v", "+OK")
	var fields string // more than one run expires, so a read that needs them all gone must log some
	for i := range 600 {
		fields += fmt.Sprint(" ", i, " v")
	}
	reader.says("HSETEX {k}due EX 100 FIELDS 600"+fields, ":1")
	doubter := w.fillJournals()
	w.pass(100 * time.Second)
	for _, waits := range []string{"DEL {k}doomed", "GET {k}due", "FLUSHALL"} {
		c := w.dial().send(waits, "GET {k}kept")
		w.pass(100 * ms)
		for range 20 {
			reader.says("GET {k}kept", `$"v"`)
		}
		c.expect("-UN…")
		c.Close()
	}
	for range 200 { // each must not cost the others a pause of its own
		defer w.dial().send("GET {k}due").Close()
	}
	w.pass(10 * ms)
	began := w.Now()
	if reader.says("GET {k}kept", `$"v"`); w.Now()-began > 200*ms {
		t.Errorf("behind many reads that wait, one took %v", w.Now()-began)
	}
	// A client's reads stay behind its own writes, also behind one that is in doubt.
	doubter.send("DEL {k}doomed")
	w.loseAnswers()
	doubter.expect("-UNKNOWN…").says("GET {k}kept", "-UNAVAILABLE…")
	c := w.dial().send("DEL {k}kept", "GET {k}kept")
	w.pass(100 * ms)
	for _, m := range w.machines {
		m.Disk().Capacity = 1 << 40
	}
	c.expect(":1", "_")
}

func TestWritesWaitForATrim(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial()
	for range 1000 {
		c.says("SET k "+strings.Repeat("v", 60_000), "+OK")
	}
	w.pass(3 * time.Second)
	before := w.machines[0].Disk().Used()
	for _, m := range w.machines { // past the limit, with history that can go
		m.Disk().Capacity, m.Disk().Latency = m.Disk().Used()+14<<20, 10*ms
	}
	for began := w.Now(); w.Now() < began+4*time.Second; {
		c.says("SET k v", "+OK")
	}
	if used := w.machines[0].Disk().Used(); used >= before {
		t.Errorf("there was no trim: the disk holds %d bytes", used)
	}
}

func TestWritesWaitForASlowTrimAndDeletesPassThem(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.checkSlowTrim(time.Minute, []string{"-UNAVAILABLE"}, w.fillDisksGently)
}

// fillDisksGently leaves the disks just past the limit, so that no node is starved and failed over.
func (w *world) fillDisksGently() {
	for i, m := range w.machines {
		m.Disk().Capacity = m.Disk().Used() + 64<<20
		for ; w.nodes[i].Keeper().Full() != admit.AwaitsTrim; w.pass(1100 * ms) {
			m.Disk().Capacity -= 8 << 20
		}
	}
}

// A write that lacks room is sent again and again. Each delay has its time run out at another point of that cycle.
func TestAWriteThatWaitsForATrimIsNeverInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.slowTrimsDown(time.Minute)
	w.fillDisksGently()
	for delay := ms; delay <= 12*ms; delay += ms {
		w.Slow(w.front, w.active("{k}"), delay, 0)
		w.dial().says("INCR {k}count", "-UNAVAILABLE…")
	}
}

// A starved node may be failed over, and a write that is being sent then may get OOM.
func TestWritesWaitForASlowTrimOfDisksThatFillAtOnce(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.checkSlowTrim(8*time.Second, []string{"-UNAVAILABLE", "-OOM"}, func() {
		for _, m := range w.machines {
			m.Disk().Capacity = m.Disk().Used() + 30<<20
		}
		w.pass(1500 * ms)
	})
}

// slowTrimsDown gives the nodes some history, each file of which takes so long to remove.
func (w *world) slowTrimsDown(removeTime time.Duration) {
	const keys = 300
	c := w.dial()
	for i := range 6 * keys {
		c.says(fmt.Sprint("SET {k}", i%keys, " ", strings.Repeat("v", 60_000)), "+OK")
	}
	w.pass(3 * time.Second)
	for _, m := range w.machines {
		m.Disk().RemoveLatency = removeTime
	}
}

func (w *world) checkSlowTrim(removeTime time.Duration, refusals []string, fillDisks func()) {
	c, deleter := w.dial(), w.dial()
	w.slowTrimsDown(removeTime)
	fillDisks()
	pipeline := w.dial()
	for range 2000 { // more than a window
		pipeline.send("SET {k}other v")
	}
	c.send("INCR {k}count")
	for i := range 20 {
		w.pass(100 * ms)
		began := w.Now()
		if deleter.says(fmt.Sprint("DEL {k}", i), ":1"); w.Now()-began > 200*ms {
			w.t.Fatalf("a delete took %v", w.Now()-began)
		}
	}
	if code, _, _ := strings.Cut(c.next().String(), " "); !slices.Contains(refusals, code) { // and not in doubt
		w.t.Fatalf("the write got %s, want one of %v", code, refusals)
	}
	c.send("INCR {k}count")
	w.loseAnswers()
	deleter.says("DEL {k}20", ":1")
	c.expect("-OOM…")
	for _, m := range w.machines {
		m.Disk().RemoveLatency = 0
	}
	w.pass(removeTime)
	c.says("INCR {k}count", ":1")
}

// Its write was sent twice, so it is emptied to let its number go. That says nothing of the list.
func TestAPopThatLacksRoomDoesNotCallItsListEmpty(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("RPUSH {k}jobs a", ":1")
	w.slowTrimsDown(time.Minute)
	w.fillDisksGently()
	c.send("BLMOVE {k}jobs {k}taken LEFT LEFT 0.5")
	w.pass(100 * ms)
	w.loseAnswers()
	c.expect("-UNAVAILABLE…")
}
