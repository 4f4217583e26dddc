package gateway_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/once"
)

// Each test here is of a harm that one client has done to another through some proxy.

func TestALateReplyGoesToNobody(t *testing.T) {
	w := newWorld(t, gateway.Config{Timeout: 200 * ms})
	first := w.dial().says("MSET {a}1 first {a}2 second", "+OK")
	w.Slow(w.active("a"), w.front, 300*ms, 0)
	w.dial().send("GET {a}1").Close()
	first.says("GET {a}1", "-UNAVAILABLE…", "APPEND {a}3 x", "-UNAVAILABLE…")
	first.says("APPEND {a}3 x", "-UNKNOWN…")
	w.Slow(w.machines[0], w.front, 0, 0)
	w.Slow(w.machines[1], w.front, 0, 0)
	w.Slow(w.machines[2], w.front, 0, 0)
	second := w.dial().send("GET {a}2")
	first.says("GET {a}2", `$"second"`)
	second.expect(`$"second"`).says("PING", "+PONG")
}

func TestNoCommandEntersAnothersTransaction(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, other := w.dial().says("MULTI", "+OK", "INCR a", "+QUEUED"), w.dial()
	other.says("INCR a", ":1", "EXEC", "-ERR EXEC without MULTI", "MULTI", "+OK", "INCR a", "+QUEUED", "DISCARD", "+OK")
	w.dial().says("MULTI", "+OK", "INCR a", "+QUEUED").Close()
	c.says("EXEC", "*[:2]")
}

func TestWatchesAreEachClientsOwn(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, other := w.dial().says("WATCH a", "+OK"), w.dial()
	other.says("WATCH a", "+OK", "UNWATCH", "+OK", "SET a 1", "+OK", "MULTI", "+OK", "INCR a", "+QUEUED", "EXEC", "*[:2]")
	c.says("MULTI", "+OK", "INCR a", "+QUEUED", "EXEC", "N")

	// Each way of ending a watch is used for more keys than a link has room for.
	watch := "WATCH" + strings.Repeat(" a", 1024)
	for range once.MaxWatches/1024 + 1 {
		c.says(watch, "+OK", "UNWATCH", "+OK", watch, "+OK", "RESET", "+RESET", watch, "+OK", "MULTI", "+OK", "EXEC", "*[]")
		w.dial().says(watch, "+OK", "WATCH a", "-ERR through a gateway, a connection watches at most…").Close()
	}
}

func TestLoginsAndRightsAreEachClientsOwn(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	root := w.dial().says("AUTH root toor", "+OK", "SET a 1", "+OK")
	w.dial().says("GET a", "-NOAUTH…", "AUTH root x", "-WRONGPASS…", "GET a", "-NOAUTH…")
	w.dial().says("AUTH indexer rexedni", "+OK", "GET a", "-NOPERM…", "DBSIZE", "-NOPERM…")
	w.dial().says("HELLO 3 AUTH shop pohs", "%[…", "INCR a", ":2", "FLUSHALL", "-NOPERM…", "CLIENT KILL USER root", "-NOPERM…",
		"WATCH a", "+OK", "INCR a", ":3", "AUTH root toor", "+OK", "INCR a", ":4", "MULTI", "+OK", "EXEC", "_", "RESET", "+RESET", "GET a", "-NOAUTH…")
	root.says("ACL WHOAMI", `$"root"`, "FLUSHALL", "+OK")
	list := w.dialFrom(w.clients, "n0:7000").says("AUTH root toor", "+OK").send("CLIENT LIST").next().Text
	if !strings.Contains(list, "name=gateway") || !strings.Contains(list, "user=shop") {
		t.Errorf("the node has no link of the user shop:\n%s", list)
	}
}

func TestAUserWhoLosesARightIsClosed(t *testing.T) {
	users := shop()()
	w := newWorld(t, gateway.Config{Users: func() auth.Users { return users }})
	gone, stays := w.dial().says("AUTH shop pohs", "+OK"), w.dial().says("AUTH root toor", "+OK")
	users = must(auth.ParseUsers("root all toor"))
	w.UsersChanged()
	gone.expectEnd()
	stays.says("GET a", "_")
}

func TestWrongPasswordsSlowNobodyElse(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	guesser := w.dialFrom(w.NewMachine("elsewhere").Boot(), plainAddr)
	for i := range 3 * auth.FreeGuesses {
		want := "-WRONGPASS…"
		if i >= auth.FreeGuesses {
			want = "-ERR too many wrong passwords…"
		}
		guesser.says(fmt.Sprint("AUTH shop guess", i), want)
	}
	began := w.Now()
	if w.dial().says("AUTH shop pohs", "+OK", "INCR a", ":1"); w.Now()-began > 100*ms {
		t.Errorf("a user's first write took %s", w.Now()-began)
	}
}

func TestStrangersMakeWayForUsers(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop(), MaxConnections: 2})
	stranger := w.dial()
	w.pass(10 * ms)
	w.dial().says("AUTH shop pohs", "+OK")
	w.dial().says("AUTH shop pohs", "+OK")
	stranger.expectEnd()
	w.dial().expect("-ERR max number of clients reached").expectEnd()
}

func TestNoClientCanBreakALink(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	watcher := w.dial().says("WATCH a", "+OK") // which would not outlive its link
	w.dial().says("QUIT", "+OK").expectEnd()
	w.dial().says("HELLO 2", "*[…", "RESET", "+RESET", "CLIENT KILL USER nobody", ":0", "ONCE.UNWATCH 1 7 1", "-ERR a gateway does not serve…")
	for _, garbage := range []string{"*2\r\n$3\r\nGET\r\n$1\r\nabc\r\n", "GET \"a\r\n"} {
		w.dial().send("GET a").raw(garbage).expect("_", "-ERR Protocol error…").expectEnd()
	}
	for _, endless := range []string{"*2\r\n$3\r\nGET\r\n$99999999999\r\n", "*9999999999\r\n"} {
		w.dial().send("GET a").raw(endless).expect("_", tooLarge).Close()
	}
	w.dial().raw("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$100\r\nhalf").Close()

	// These are within a node's limits, but would not be with a link's header before them.
	w.SocketBytes, w.ShortIO = 8<<20, 0
	value := strings.Repeat("v", 16<<20-100)
	w.dial().says("MSET {a}1 "+value+" {a}2 "+value, "-ERR the request is too large…", "MSET b 1 {a}1 "+value+" {a}2 "+value, "-ERR the request is too large…",
		"MGET"+strings.Repeat(" a", 1<<20-2), "-ERR the request is too large…")
	if watcher.says("MULTI", "+OK", "INCR a", "+QUEUED", "EXEC", "*[:1]"); w.Stats().LinksLost > 0 {
		t.Error("a link was lost")
	}
}

func TestAClientThatNeverReadsHoldsLittle(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("SET a "+strings.Repeat("v", 100<<10), "+OK")
	deaf := w.dial().send(slices.Repeat([]string{"GET a"}, 20_000)...) // 2 GB of replies
	w.pass(5 * time.Second)
	if s := w.Stats(); s.BufferBytes > 16<<20 || s.Reads.Total > 200 || s.Shed > 0 {
		t.Errorf("it holds %d bytes after %d reads, and has shed %d clients", s.BufferBytes, s.Reads.Total, s.Shed)
	}
	c.says("STRLEN a", ":102400")
	deaf.expect(slices.Repeat([]string{`$"vvv…`}, 300)...) // it was only slow
	if w.pass(2 * time.Minute); w.Stats().BufferBytes > 0 || w.Stats().Connections != 1 {
		t.Errorf("a client that has stopped reading is kept: %+v", w.Stats())
	}
}

func TestTheGreediestClientPaysForTheBudget(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 16 << 20})
	value := strings.Repeat("v", 1<<20)
	c, greedy := w.dial().says("SET a "+value, "+OK"), w.dial()
	for range 100 {
		greedy.says("GET small", "_") // so that its replies are expected to be small
	}
	greedy.send(slices.Repeat([]string{"GET a"}, 60)...)
	w.await(func() bool { return w.Stats().Shed > 0 })
	if c.says("GET a", `$"vvv…`); w.Stats().Shed != 1 || w.Stats().BufferBytes > 16<<20 {
		t.Errorf("%+v", w.Stats())
	}
}

func TestAPartitionThatIsDownHoldsLittleAndDelaysNoOther(t *testing.T) {
	const rounds, clients, valueBytes = 20, 20, 512 << 10
	w := newSerialWorld(t, gateway.Config{Timeout: 200 * ms})
	other := w.keyApartFrom("a")
	c := w.dial().says("SET a 0", "+OK", "SET "+other+" 0", "+OK")
	w.Cut(w.front, w.active("a"))
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // spare buffers stay in their pools through the first
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before, set := heap(), "SET a "+strings.Repeat("v", valueBytes)
	for i := range rounds {
		var writers []*conn
		for range clients {
			writers = append(writers, w.dial().send(set))
		}
		began := w.Now()
		if c.says("INCR "+other, fmt.Sprint(":", i+1)); w.Now()-began > 50*ms {
			t.Errorf("a write to another partition took %s", w.Now()-began)
		}
		for _, writer := range writers {
			writer.expect("-UN…").Close()
		}
	}
	w.pass(time.Second)
	if grown := heap() - before; grown > rounds*clients*valueBytes/20 {
		t.Errorf("the heap has grown by %d bytes", grown)
	}
}
