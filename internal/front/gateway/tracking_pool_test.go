package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

// The reader's PING is sent after the write's reply has come, and so stands for a look into its cache.
func TestOtherConnectionsAreToldBeforeAWriteIsAnswered(t *testing.T) {
	users := must(auth.ParseUsers("a data pw\nb data pw"))
	for _, mode := range []string{"", "BCAST", "BCAST PREFIX a-long-name"} {
		for _, workers := range []int{1, 2} {
			t.Run(fmt.Sprint(mode, workers), func(t *testing.T) {
				const key = "a-long-name:1"
				w := newWorld(t, gateway.Config{Workers: workers, Users: func() auth.Users { return users }})
				reader, writer := w.dial().says("AUTH a pw", "+OK").tracks(mode), w.dial().says("AUTH b pw", "+OK")
				for _, database := range []string{"0", "2"} {
					reader.says("SELECT "+database, "+OK")
					writer.says("SELECT "+database, "+OK", "SET other 1", "+OK")
					for _, m := range w.machines {
						w.Slow(m, w.front, 0, 3*ms) // so that the two users' links pass each other
					}
					for range 10 {
						for _, write := range []string{"INCR " + key, "EVAL redis.call('incr',KEYS[1]) 1 " + key,
							"MSET " + w.keyApartFrom(key) + " 1 " + key + " 1", "EVAL redis.call('incr',KEYS[1])~redis.call('publish','c','m') 1 " + key} {
							w.pass(20 * ms)
							reader.send("GET " + key).nextReply()
							writer.send(write).next()
							told := false
							for push := reader.send("PING").next(); push.Kind == '>'; push = reader.next() {
								told = told || push.String() == invalidate(key)
							}
							if !told {
								t.Fatalf("%s in database %s was answered first", write, database)
							}
						}
					}
				}
			})
		}
	}
}

func TestAWriteThatChangesNothingWaitsBrieflyAndTellsNobody(t *testing.T) {
	w := newWorld(t, gateway.Config{Workers: 2})
	writer := w.dial().says("SET k 1", "+OK")
	reader := w.dial().tracks("").says("GET k", `$"1"`)
	w.takesAtMost(20*ms, func() { writer.says("SET k 2 NX", "_", "PERSIST k", ":0") })
	reader.isToldNothing()
}

// Each reply waits only for its own write's readers, so a steady pipeline is not held up as a whole.
func TestAPipelineOfWritesToTrackedKeysFlows(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	writer := w.dial().says("SET k 0", "+OK")
	w.dial().tracks("BCAST")
	w.Slow(w.front, w.active("k"), 5*ms, 0)
	for range 60 {
		writer.send("INCR k")
		w.pass(ms)
	}
	w.takesAtMost(ms, func() { writer.expect(":1", ":2", ":3") })
	w.takesAtMost(30*ms, func() {
		for i := 4; i <= 60; i++ {
			writer.expect(fmt.Sprint(":", i))
		}
	})
}

func TestAWriteIsAnsweredThoughItsReadersFeedHangs(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	writer := w.dial().says("SET k 0", "+OK")
	w.dial().tracks("").says("GET k", `$"0"`)
	w.Slow(w.front, w.active("k"), 300*ms, 0)
	began := w.Now()
	w.dial().says("EXISTS k", ":1")
	trip := w.Now() - began
	w.takesAtMost(trip+110*ms, func() { writer.says("SET k 1 NX", "_") })
}

func TestASubscriberGetsItsMessagesBehindAReplyThatWaits(t *testing.T) {
	const messages = 8
	w := newWorld(t, gateway.Config{})
	text, publisher := strings.Repeat("x", 40<<10), w.dialer("k")()
	c := w.dial().says("HELLO 3", "%[…", "SET k 0", "+OK", "SUBSCRIBE k", ">[…")
	w.dial().tracks("").says("GET k", `$"0"`)
	w.Slow(w.front, w.active("k"), 40*ms, 0)
	c.send("SET k 1 NX")
	w.pass(50 * ms)
	for range messages {
		publisher.says("PUBLISH k "+text, ":1")
	}
	c.expect("_").expect(slices.Repeat([]string{`>[$"message"…`}, messages)...)
}

func TestOtherConnectionsAreToldBeforeTheLastWriteOfOneThatQuitsIsAnswered(t *testing.T) {
	w := newWorld(t, gateway.Config{Workers: 2})
	reader := w.dial().tracks("")
	for _, m := range w.machines {
		w.Slow(m, w.front, 0, 3*ms)
	}
	for range 40 {
		w.pass(20 * ms)
		reader.send("GET k").nextReply()
		w.dial().send("SET k 1", "QUIT").expect("+OK", "+OK")
		reader.send("PING").expect(invalidate("k"), "+PONG")
	}
}

func TestKnownIssueAScriptsUndeclaredKeyIsInvalidatedAfterItsReply(t *testing.T) {
	w := newWorld(t, gateway.Config{Workers: 2})
	reader, writer, late := w.dial().tracks(""), w.dial(), 0
	for _, m := range w.machines {
		w.Slow(m, w.front, 0, 3*ms)
	}
	for range 40 {
		w.pass(20 * ms)
		reader.send("GET {k}undeclared").nextReply()
		writer.says("EVAL return~redis.call('incr','{k}undeclared') 1 k", ":…")
		if reader.send("PING").next().Kind != '>' {
			late++
		} else {
			reader.expect("+PONG")
		}
	}
	known.Issue(t, late > 0, "%d of 40 invalidations came after the script's reply", late)
}
