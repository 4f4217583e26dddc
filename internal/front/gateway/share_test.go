package gateway_test

import (
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
)

// inOneRound has the gateway find each connection's commands waiting, in that order.
func (w *world) inOneRound(conns []*conn, commands ...[]string) {
	w.front.Process().Pause()
	for i := range commands {
		conns[i].send(commands[i]...)
		w.pass(ms)
	}
	w.front.Process().Resume()
}

func newSharingWorld(t *testing.T, clients int) (w *world, conns []*conn) {
	w = newWorld(t, gateway.Config{ShareAbove: 1})
	w.ShortIO = 0
	for range clients {
		conns = append(conns, w.dial().says("MSET {a}1 one {a}2 two", "+OK"))
	}
	return w, conns
}

func (w *world) expectShared(want uint64) {
	w.t.Helper()
	if got := w.Stats().SharedReads; got != want {
		w.t.Errorf("%d reads were shared, want %d", got, want)
	}
}

func TestIdenticalReadsShareARequest(t *testing.T) {
	w, c := newSharingWorld(t, 4)
	c[3].says("HELLO 3", "%[…")
	both := []string{"GET {a}1", "GET {a}none"}
	w.inOneRound(c, both, both, both, both)
	for _, c := range c[:3] {
		c.expect(`$"one"`, "_")
	}
	if c[3].expect(`$"one"`); !strings.HasPrefix(string(c[3].in), "_\r\n") {
		t.Errorf("a client of RESP3 got %q", c[3].in)
	}
	w.expectShared(4)
}

func TestRandomReadsAreNotShared(t *testing.T) {
	w, c := newSharingWorld(t, 1)
	c[0].says("SADD s 1 2 3", ":3").send(slices.Repeat([]string{"SRANDMEMBER s"}, 30)...)
	got := map[string]bool{}
	for range 30 {
		got[c[0].next().Text] = true
	}
	if w.expectShared(0); len(got) == 1 {
		t.Errorf("all the reads gave %v", got)
	}
}

func TestAReadSharesNoRequestThatHasLeft(t *testing.T) {
	w, c := newSharingWorld(t, 2)
	active := w.active("a")
	w.Slow(active, w.front, 200*ms, 0)
	c[0].send("GET {a}1")
	w.pass(20 * ms)
	w.dialFrom(w.clients, active.Name()+":7000").says("SET {a}1 new", "+OK")
	c[1].says("GET {a}1", `$"new"`)
	c[0].expect(`$"one"`)
}

func TestASharedReadPassesNoRequestOfItsOwnClient(t *testing.T) {
	w, c := newSharingWorld(t, 4)
	elsewhere := "GET " + w.keyApartFrom("a") // so that the write starts in the same round as the reads
	w.inOneRound(c, []string{"GET {a}1"}, []string{elsewhere, "MSET {a}1 new {a}2 new", "GET {a}1"}, []string{"GET {a}2", "GET {a}1"}, []string{"GET {a}1"})
	c[0].expect(`$"one"`)
	c[1].expect("_", "+OK", `$"new"`)
	c[2].expect(`$"new"`, `$"new"`)
	c[3].expect(`$"one"`)
}

func TestSharedReadsOutlastTheirTwinsClientAndItsNode(t *testing.T) {
	for _, fault := range []string{"a hang-up", "a failover", "both"} {
		t.Run(fault, func(t *testing.T) {
			w, c := newSharingWorld(t, 3)
			active, read := w.active("a"), []string{"GET {a}1"}
			w.Slow(active, w.front, 300*ms, 0)
			w.inOneRound(c, read, read, read)
			w.pass(100 * ms)
			if w.expectShared(2); fault != "a failover" {
				c[0].Close()
				w.pass(100 * ms)
			}
			if fault != "a hang-up" {
				w.CutOneWay(active, w.front) // a reply may outlive its sender, and then nothing is sent again
				active.PowerCut()
			}
			c[1].expect(`$"one"`).says("GET {a}2", `$"two"`)
			c[2].expect(`$"one"`)
			if fault != "a hang-up" && w.Stats().SharedReads == 2 {
				t.Error("the reads were sent again one by one")
			}
		})
	}
}

func TestALongReplyIsNotCopiedForAllWhoShareItAtOnce(t *testing.T) {
	const clients, size = 200, 1 << 20
	var most uint64
	noteHeap := func([]byte) {
		if most == 0 { // as the first client is closed
			most = liveHeap()
		}
	}
	w := newSerialWorld(t, gateway.Config{BufferBytes: 8 << 20, ShareAbove: 1, Log: slog.New(slog.NewTextHandler(writerFunc(noteHeap), &slog.HandlerOptions{Level: slog.LevelWarn}))})
	w.ShortIO = 0
	w.dial().says("SET a "+strings.Repeat("v", size), "+OK")
	var crowd []*conn
	for range clients {
		crowd = append(crowd, w.dial().says("PING", "+PONG"))
	}
	most = 0
	before := liveHeap()
	w.inOneRound(crowd, slices.Repeat([][]string{{"GET a"}}, clients)...)
	if w.await(func() bool { return most > 0 }); most > before+clients*size/4 {
		t.Errorf("it held %d MiB", (most-before)>>20)
	}
}

type writerFunc func([]byte)

func (f writerFunc) Write(b []byte) (int, error) {
	f(b)
	return len(b), nil
}

func liveHeap() uint64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return m.HeapAlloc
}
