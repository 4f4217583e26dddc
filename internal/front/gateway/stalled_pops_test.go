package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
	"example.com/baton/internal/testing/simhost"
)

func TestAClientThatStallsKeepsWhatItHasPopped(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		value := strings.Repeat("v", 2<<20)
		dial().says("RPUSH {q}a "+value, ":1", "RPUSH {q}b "+value, ":1", "SET {q}c "+value, "+OK")
		blocking, plain := dial().send("BLPOP {q}a 0"), dial().send("LPOP {q}b")
		dial().says("RPUSH {q}e "+value, ":1")
		dial().says("RPUSH {q}f "+value, ":1")
		quitter := dial().send("LPOP {q}f", "QUIT")
		former := dial().says("SUBSCRIBE c", "*[…", "UNSUBSCRIBE", "*[…").send("LPOP {q}e")
		reader := dial().send("GET {q}c")
		w.pass(70 * time.Second)
		blocking.expect(`*[$"{q}a" $"vvv…`)
		plain.expect(`$"vvv…`)
		former.expect(`$"vvv…`)
		quitter.expect(`$"vvv…`, "+OK").expectEnd()
		if _, err := reader.receive(); err == nil {
			w.t.Error("a client that has only read is kept too")
		}
	})
}

// stallWithAPop has a client pop an element that the server's kernel takes whole, and that its own has no room for.
func (c *conn) stallWithAPop(behind ...string) *conn {
	c.w.WindowBytes = 64 << 10
	return c.says("RPUSH q "+strings.Repeat("v", 200<<10), ":1").blocks(append([]string{"LPOP q"}, behind...)...)
}

func TestAnElementThatOnlyTheKernelHoldsIsKeptForItsClient(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		const element = `$"vvv…`
		dial().says("SET {q}long "+strings.Repeat("x", 1<<20), "+OK")
		quitter, talker, late := dial().stallWithAPop("QUIT"), dial().stallWithAPop("QUIT"), dial().stallWithAPop()
		shut, blocked, reader := dial().stallWithAPop(), dial().stallWithAPop("BLPOP {q}none 0"), dial().stallWithAPop()
		w.pass(10 * time.Second)
		talker.send("ECHO " + strings.Repeat("x", 1<<20))
		late.send("QUIT")
		simhost.CloseWrite(shut.Conn)
		simhost.CloseWrite(blocked.Conn)
		reader.send("GET {q}long")
		w.pass(7 * time.Minute)
		for _, c := range []*conn{quitter, talker, late} {
			c.expect(element, "+OK").expectEnd()
		}
		shut.expect(element).expectEnd()
		blocked.expect(element)
		reader.expect(element, `$"xxx…`)
	})
}

func TestAClientThatQuitsMayStallHalfwayThroughItsElement(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		quitter, shut := dial().says("RPUSH q "+strings.Repeat(strings.Repeat("v", 2<<20)+" ", 2), ":2"), dial()
		simhost.CloseWrite(quitter.blocks("LPOP q", "QUIT").Conn)
		simhost.CloseWrite(shut.blocks("LPOP q").Conn)
		for _, c := range []*conn{quitter, shut} {
			w.pass(time.Second)
			c.in = make([]byte, 64<<10)
			c.in = c.in[:must(c.Read(c.in))]
		}
		w.pass(70 * time.Second)
		quitter.expect(`$"vvv…`, "+OK").expectEnd()
		shut.expect(`$"vvv…`).expectEnd()
	})
}

func TestAConnectionThatIsKeptForItsElementCanStillEnd(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		operator := dial()
		for how, end := range []func(c *conn, id string){
			func(c *conn, _ string) { c.Close() },
			func(_ *conn, id string) { operator.says("CLIENT KILL ID "+id, ":1") },
		} {
			c := dial().says("CLIENT SETNAME worker", "+OK")
			id := c.send("CLIENT ID").next().String()[1:]
			listed := func() bool {
				w.pass(10 * time.Second)
				return strings.Contains(operator.send("CLIENT LIST").next().Text, "name=worker")
			}
			if c.stallWithAPop("QUIT"); !listed() {
				w.t.Fatal("it is not kept")
			}
			if end(c, id); listed() {
				w.t.Errorf("it outlasts end %d", how)
			}
		}
	})
}

func TestADrainDoesNotWaitForAClientThatHasQuit(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().stallWithAPop("QUIT")
	w.pass(10 * time.Second)
	began := w.Now()
	if w.drain()(); w.Now()-began > 100*ms {
		t.Errorf("it took %v", w.Now()-began)
	}
}

func TestAnIdleTimeoutWaitsForAnUndeliveredElement(t *testing.T) {
	w := newWorld(t, gateway.Config{IdleTimeout: 5 * time.Second})
	for i, m := range w.machines {
		m.Process().Go(func() {
			w.nodes[i].Reconfigure(node.Limits{MemoryLimit: 1 << 30, MaxConnections: 100, IdleTimeout: w.config.IdleTimeout})
		})
	}
	for _, dial := range []func() *conn{w.dial, w.dialer("q")} {
		idle, late := dial().says("DEL q", ":0"), dial().stallWithAPop()
		c := dial().stallWithAPop()
		w.pass(50 * time.Second)
		idle.expectEnd()
		c.blocks("PING").expect(`$"vvv…`, "+PONG")
		w.pass(7 * time.Minute)
		late.expect(`$"vvv…`).expectEnd()
	}
}

func TestAGatewayThatIsShortOfMemoryLosesNoElement(t *testing.T) {
	const jobs, size, limit = 24, 2 << 20, 16 << 20
	w := newWorld(t, gateway.Config{BufferBytes: limit})
	w.ShortIO = 0
	other := w.dial()
	var workers []*conn
	for range jobs {
		other.says("RPUSH q "+strings.Repeat("v", size), ":…")
		workers = append(workers, w.dial().send("BLPOP q 0"))
		w.pass(200 * ms)
	}
	if w.pass(70 * time.Second); w.Stats().BufferBytes > 2*limit {
		t.Errorf("it holds %d bytes", w.Stats().BufferBytes)
	}
	other.says("INCR n", ":1").says("LPOP q", "-UNAVAILABLE Too many replies…")
	served := 0
	for _, c := range workers {
		w.clients.Go(func() {
			if reply, err := c.receive(); err != nil || !strings.HasPrefix(reply.String(), `*[$"q" $"vvv`) {
				t.Errorf("a worker gets %.50s, %v", reply, err)
			}
			served++
		})
	}
	w.await(func() bool { return served == jobs })
	if w.pass(2 * time.Second); w.Stats().BufferBytes > 0 {
		t.Errorf("it still holds %d bytes", w.Stats().BufferBytes)
	}
}

func TestASubscriberThatStallsKeepsWhatItHasPopped(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		c := dial().says("RPUSH q "+strings.Repeat("v", 2<<20), ":1", "HELLO 3", "%[…", "SUBSCRIBE c", ">[…").send("LPOP q")
		w.pass(70 * time.Second)
		c.expect(`$"vvv…`).expectEnd()
	})
}

func TestRepliesThatHoldNoElementDoNotOutgrowAGateway(t *testing.T) {
	const limit, script = 16 << 20, "EVAL return~redis.call('GET',KEYS[1]) 1 "
	for name, commands := range map[string][]string{
		"writes":             slices.Repeat([]string{"GETEX {a}big"}, 300),
		"scripts":            slices.Repeat([]string{script + "{a}big"}, 300),
		"reads behind a pop": append([]string{"GETDEL {a}small"}, slices.Repeat([]string{"GET {a}big"}, 300)...),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{BufferBytes: limit})
			w.ShortIO = 0
			c := w.dial().says("SET {a}big "+strings.Repeat("v", 1<<20), "+OK", "SET {a}small v", "+OK")
			for range 100 { // so that its replies are expected to be small
				c.says(script+"{a}small", `$"v"`)
			}
			c.send(commands...)
			if w.pass(5 * time.Second); w.Stats().BufferBytes > 2*limit {
				t.Errorf("it holds %d bytes", w.Stats().BufferBytes)
			}
			w.dial().says("INCR n", ":1")
		})
	}
}

func TestAGatewayKeepsAStalledClientOnlyIfItMayHavePopped(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 16 << 20})
	w.ShortIO = 0
	other := w.dial().says("SET {a}big "+strings.Repeat("v", 2<<20), "+OK", "HSET h f "+strings.Repeat("v", 4<<20), ":1")
	popper := w.dial().send("HGETDEL h FIELDS 1 f")
	for range 24 {
		w.dial().send("MULTI", "INCR a", "GET {a}big", "EXEC")
		w.pass(200 * ms)
	}
	other.says("MULTI", "+OK", "LPOP q", "+QUEUED", "EXEC", "*[_]")
	popper.expect(`*[$"vvv…`)
}

func TestANodeKeepsAForwardedReplyInOthersWayOnlyIfItMayHavePopped(t *testing.T) {
	for write, mayPop := range map[string]bool{"INCR a": false, "DEL a": true} {
		t.Run(write, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			w.ShortIO = 0
			w.dial().says("SET {a}big "+strings.Repeat("v", 4<<20), "+OK")
			here := w.keyApartFrom("a")
			for range 24 {
				w.dialer(here)().send("DEL "+here, "MULTI", write, "GET {a}big", "EXEC")
				w.pass(200 * ms)
			}
			w.pass(10 * time.Second)
			if kept := slices.ContainsFunc(w.nodes, func(n *node.Node) bool { return n.Keeper().Env.Undelivered.Load() > 0 }); kept != mayPop {
				t.Errorf("with %s, kept is %v", write, kept)
			}
		})
	}
}

func TestClientsThatDoNotReadTheirElementsStopNoSmallPop(t *testing.T) {
	const limit = 16 << 20
	w := newWorld(t, gateway.Config{BufferBytes: limit})
	w.ShortIO = 0
	c, far := w.dial().says("RPUSH small 1 2 3 4 5", ":5"), w.keyApartFrom("small")
	for range 5 {
		c.says("RPUSH large "+strings.Repeat("v", limit/4), ":…")
	}
	var stalled []*conn
	for range 4 {
		stalled = append(stalled, w.dial().send("EVAL return~redis.call('LPOP',KEYS[1]) 1 large"))
		w.pass(2 * time.Second)
	}
	c.says("LPOP small", `$"1"`, "BLPOP small 0", pair("small", "2"), "EVAL return~redis.call('LPOP',KEYS[1]) 1 small", `$"3"`)
	c.says("MULTI", "+OK", "LPOP small", "+QUEUED", "INCR "+far, "+QUEUED", "EXEC", `*[$"4" :1]`)
	c.says("LPOP large", "-UNAVAILABLE Too many…", "BLPOP large 0.1", "-UNAVAILABLE…")
	c.says("EVAL return~redis.call('LPOP',KEYS[1]) 1 large", "-UNAVAILABLE Too many…")
	c.says("MULTI", "+OK", "LPOP small", "+QUEUED", "LPOP large", "+QUEUED", "INCR "+far, "+QUEUED", "EXEC", "-UNAVAILABLE Too many…")
	c.says("LLEN small", ":1", "LLEN large", ":1", "GET "+far, `$"1"`).send("BLPOP large 0")
	w.pass(5 * time.Second)
	for _, other := range stalled {
		other.expect(`$"vvv…`)
	}
	c.expect(`*[$"large" $"vvv…`)
}
