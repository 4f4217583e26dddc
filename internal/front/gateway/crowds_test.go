package gateway_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/platform/host"
)

func (w *world) ready() (err error) {
	done := false
	w.front.Process().Go(func() { err, done = w.Ready(), true })
	w.await(func() bool { return done })
	return err
}

func TestAnIdleGatewayIsNotReadyWhileEveryNodeIsFrozen(t *testing.T) {
	for name, config := range map[string]gateway.Config{"open": {}, "passwords": {Users: shop()}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, config)
			for _, m := range w.machines {
				m.Process().Pause()
			}
			if w.pass(6 * time.Second); w.ready() == nil {
				t.Error("it is ready")
			}
			for _, m := range w.machines {
				m.Process().Resume()
			}
			if w.pass(5 * time.Second); w.ready() != nil {
				t.Error("it is not ready after the thaw")
			}
		})
	}
}

func TestInfoLeavesOutTotalsThatStandStill(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("SET a 1", "+OK")
	shown := func() bool { return strings.Contains(c.send("INFO memory").next().Text, "used_memory:") }
	if w.pass(20 * time.Second); !shown() {
		t.Fatal("a healthy cluster does not show its memory")
	}
	w.machines[1].Process().Kill()
	w.machines[2].Process().Kill()
	if w.pass(20 * time.Second); shown() {
		t.Error("the memory of 20 s ago is shown")
	}
}

func TestAPoppedElementOutlastsALongCut(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	active, pusher := w.active("q"), w.dialer("q")()
	w.dial().says("DEL q", ":0") // which opens the gateway's id
	c := w.dial().blocks("BLPOP q 0")
	w.Slow(active, w.front, 50*ms, 0)
	pusher.says("RPUSH q 0", ":1")
	w.pass(70 * ms)
	pusher.says("LLEN q", ":0") // the pop is saved, and not yet answered
	w.outage(func() { w.stopNodes(11 * time.Minute) })
	c.expect(pair("q", "0"))
}

// slowWrites returns so many, of 5 ms each. It is their link that is slow, since a simulated node runs any command in no time.
func (w *world) slowWrites(count int) (commands, replies []string) {
	w.Slow(w.front, w.active("a"), 20*ms, 0)
	w.SocketBytes = 16 << 10
	return slices.Repeat([]string{"SET a " + strings.Repeat("v", 4<<10)}, count), slices.Repeat([]string{"+OK"}, count)
}

func TestAPipelineThatIsBeingAnsweredDoesNotTimeOut(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial()
	for range 50 { // after which it may have many commands under way
		c.says("SET a 0", "+OK")
	}
	commands, replies := w.slowWrites(1000)
	c.sendAll(commands).expect(replies...)
}

func TestASlowPipelineLeavesRoomForOtherClients(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	commands, _ := w.slowWrites(2000)
	w.dial().sendAll(commands)
	other := w.dial()
	for i := range 8 {
		other.says("INCR {a}n", fmt.Sprint(":", i+1))
	}
}

func TestASubscriberThatKeepsUpOutlastsABacklog(t *testing.T) {
	const count = 3000
	w := newWorld(t, gateway.Config{})
	w.SocketBytes, w.ShortIO = 64<<20, 0
	subscriber, publisher := w.dial().says("SUBSCRIBE news", "*[…"), w.dialer("news")()
	w.front.Process().Pause()
	publisher.send(slices.Repeat([]string{"PUBLISH news " + strings.Repeat("m", 16<<10)}, count)...).expect(slices.Repeat([]string{":1"}, count)...)
	w.front.Process().Resume()
	w.pass(time.Second)
	if s := w.Stats(); s.Shed > 0 {
		t.Fatal("it was closed as too slow")
	}
	subscriber.expect(slices.Repeat([]string{"*[…"}, count)...)
}

func TestMessagesThatOutrunTheirPartitionAreRefused(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.Slow(w.front, w.active("news"), 100*ms, 0) // which takes 2.5 MB a second
	publish, publishers := "PUBLISH news "+strings.Repeat("m", 1<<20), make([]*conn, 12)
	for i := range publishers {
		publishers[i] = w.dial()
	}
	for range 4 {
		for _, c := range publishers {
			c.send(publish)
		}
		for _, c := range publishers {
			if strings.HasPrefix(c.next().String(), "-UNAVAILABLE") {
				return
			}
		}
	}
	t.Error("the gateway took on every message, though nobody waited for most of them")
}

// slowThreads is a host on which each new thread takes a while. It counts how many run at once.
type slowThreads struct {
	host.Host
	running, most int
}

func (h *slowThreads) Go(f func()) {
	h.Host.Go(func() {
		h.running++
		h.most = max(h.most, h.running)
		h.Sleep(10 * ms)
		h.running--
		f()
	})
}

func TestLongScriptsAreCompiledOneAtATime(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	p := w.NewMachine("second").Boot()
	threads := &slowThreads{Host: p}
	must(gateway.Start(threads, w.config, must(p.Listen("second:6379")), nil))
	w.pass(time.Second)
	threads.most = 0
	var clients []*conn
	for i := range 20 {
		clients = append(clients, w.dialFrom(w.clients, "second:6379").send(fmt.Sprint("EVAL_RO return~", i, strings.Repeat("~", 4<<10), " 0")))
	}
	clients[5].Close()
	for i, c := range clients {
		if i != 5 {
			c.expect(fmt.Sprint(":", i))
		}
	}
	if threads.most != 1 {
		t.Errorf("%d were compiled at once", threads.most)
	}
}

func TestTheWorkersOfASmallGatewayTakeTurnsToCompileLongScripts(t *testing.T) {
	w := newWorld(t, gateway.Config{Workers: 4, BufferBytes: 64 << 20})
	p := w.NewMachine("second").Boot()
	threads := &slowThreads{Host: p}
	must(gateway.Start(threads, w.config, must(p.Listen("second:6379")), nil))
	var clients []*conn
	for range 8 {
		clients = append(clients, w.dialFrom(w.clients, "second:6379").says("GET k", "_"))
	}
	w.pass(time.Second)
	threads.most = 0
	for i, c := range clients {
		c.send(fmt.Sprint("SCRIPT LOAD return~", i, strings.Repeat("~", 200<<10)))
	}
	for _, c := range clients {
		c.expect("$…")
	}
	if threads.most != 1 {
		t.Errorf("%d were compiled at once", threads.most)
	}
}

func TestAnIdleConnectionKeepsNoLargeRequest(t *testing.T) {
	const clients, size = 16, 4 << 20
	w := newSerialWorld(t, gateway.Config{})
	live := func() int {
		var m runtime.MemStats
		runtime.GC() // twice, to empty the pools
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before := live()
	for range clients {
		w.dial().says("SCRIPT EXISTS "+strings.Repeat("x", size), "*[:0]")
	}
	if w.pass(5 * time.Second); live()-before > clients*size/2 {
		t.Errorf("they hold %d MiB", (live()-before)>>20)
	}
}

func TestALinkDoesNotWaitForOthersUploads(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	dial := w.dialer("a")
	c := w.dial().says("SET a 0", "+OK")
	for range 7 { // which is more than the node has room for
		dial().raw("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$15000000\r\nslowly")
	}
	w.pass(100 * ms)
	for range 3 {
		c.says("SET a "+strings.Repeat("v", 3<<20), "+OK", "STRLEN a", fmt.Sprint(":", 3<<20))
	}
}

func TestALinkDoesNotWaitForTheUploadsOfAnotherUsersLinks(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	dial := w.dialer("a")
	c := w.dial().says("AUTH shop pohs", "+OK", "SET a 0", "+OK")
	for range 8 {
		dial().says("AUTH root toor", "+OK", "ONCE.OPEN 1 0", "*[…").raw("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$15000000\r\nslowly")
	}
	w.pass(100 * ms)
	c.says("SET a "+strings.Repeat("v", 3<<20), "+OK")
}
