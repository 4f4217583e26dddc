package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
)

func TestAMessageThatWouldTakeTooLongToMatchIsRefused(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(w *world, dial func() *conn) {
		sub, pub, long := dial(), dial(), strings.Repeat("a", 64<<10)
		for i := range 64 {
			sub.says(fmt.Sprintf("PSUBSCRIBE *[b%d]*", i), `*[$"psubscribe"…`, fmt.Sprintf("PSUBSCRIBE *[b%d]", i), `*[$"psubscribe"…`)
		}
		pub.says("PUBLISH "+long+" x", ":0")
		sub.says("PSUBSCRIBE *[c]*", `*[$"psubscribe"…`)
		pub.says("PUBLISH "+long+" x", "-ERR the channel's name is too long for so many patterns…", "SPUBLISH "+long+" x", ":0", "PUBLISH a x", ":0")
		pub.says("MULTI", "+OK", "INCR {a}", "+QUEUED", "PUBLISH "+long+" x", "+QUEUED", "EXEC", "*[:1 -ERR the channel's name…")
		sub.says("PUNSUBSCRIBE *[c]*", `*[$"punsubscribe"…`)
		w.pass(10 * ms)
		pub.says("PUBLISH "+long+" x", ":0")
	})
}

func TestEventsThatOverflowTheBacklogOfMatchingAreReadAgain(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.SocketBytes, w.ShortIO = 128<<20, 0
	sub, writer, long := w.dial().says("PSUBSCRIBE __keyspace*", "*[…"), w.dialer("a")(), strings.Repeat("a", 60<<10)
	for i := range 1000 { // which may search, and so take turns, but fail at once
		sub.says(fmt.Sprintf("PSUBSCRIBE __key[%d]*?*", i), "*[…")
	}
	const keys = 800
	w.front.Process().Pause()
	for i := range keys {
		writer.says(fmt.Sprint("SET {a}", i, ":", long, " 1"), "+OK")
	}
	w.front.Process().Resume()
	for i := range keys {
		sub.expect(fmt.Sprint(`*[$"pmessage" $"__keyspace*" $"__keyspace@0__:{a}`, i, ":…"))
	}
	sub.hearsNothing()
}

func TestALimitedUsersPatternsCostOnlyTheMessagesThatItMayHear(t *testing.T) {
	users := must(auth.ParseUsers("a data pw-a prefix=a:\nb data pw-b prefix=b:"))
	atEachDoor(t, gateway.Config{Users: func() auth.Users { return users }}, func(w *world, dial func() *conn) {
		a, b, long := w.dial().says("AUTH a pw-a", "+OK"), dial().says("AUTH b pw-b", "+OK"), strings.Repeat("x", 60<<10)
		greedy, modest := dial().says("AUTH a pw-a", "+OK"), dial().says("AUTH b pw-b", "+OK", "PSUBSCRIBE *x*", "*[…")
		for i := range 80 {
			greedy.says(fmt.Sprintf("PSUBSCRIBE *[x%d]*", i), "*[…", fmt.Sprintf("PSUBSCRIBE __keyspace*:%d:*", i), "*[…")
		}
		b.says("PUBLISH b:"+long+" 1", ":1")
		modest.expect(`*[$"pmessage" $"*x*"…`)
		a.says("PUBLISH a:"+long+" 1", "-ERR the channel's name is too long for so many patterns…")
		// The node leaves the matching of these to the listener.
		a.says("SET a:none:"+long+" 1", "+OK").says("SET a:7:"+long+" 1", "+OK")
		greedy.expect(`*[$"pmessage" $"__keyspace*:7:*"…`).hearsNothing()
	})
}

func TestOneUsersPatternsKeepNoOthersMessageWaitingAtANode(t *testing.T) {
	const patterns, events = 1000, 10
	w := newWorldOf(t, "a data pw prefix=a:\nb data pw prefix=b:\nroot all pw")
	w.ShortIO = 0
	dial := w.dialer("{x}")
	greedy, modest := dial().says("AUTH a pw", "+OK"), dial().says("AUTH b pw", "+OK", "SUBSCRIBE b:{x}", "*[…")
	subscribe := "PSUBSCRIBE"
	for i := range patterns {
		subscribe += fmt.Sprintf(" __keyspace*:p%d:*", i)
	}
	greedy.send(subscribe)
	for range patterns {
		greedy.next()
	}
	writes := slices.Repeat([]string{"SET a:{x}" + strings.Repeat("x", 60<<10) + ":p7: 1"}, events)
	root := dial().says("AUTH root pw", "+OK")
	w.ration(w.active("x").Process(), 5*time.Microsecond, 20*time.Microsecond, 2000) // so that its turns at matching take time
	root.send(append(writes, "PUBLISH b:{x} 1")...)
	modest.expect(message("b:{x}", 1))
	heardAt := w.Now()
	for range events {
		greedy.expect(`*[$"pmessage" $"__keyspace*:p7:*"…`)
	}
	if lead := w.Now() - heardAt; lead < 2*time.Millisecond {
		t.Errorf("the message came only %v before the last of the events that it follows", lead)
	}
}

func TestPublishCountsOnlyThoseWhoMayHearIt(t *testing.T) {
	users := must(auth.ParseUsers("a data a prefix=a:\nb data b prefix=b:\nroot all root"))
	atEachDoor(t, gateway.Config{Users: func() auth.Users { return users }}, func(_ *world, dial func() *conn) {
		login := func(user string) *conn { return dial().says("AUTH "+user+" "+user, "+OK") }
		var last *conn
		for _, user := range []string{"root", "b", "a", "a"} {
			last = login(user).says("PSUBSCRIBE *", "*[…", "SUBSCRIBE __keyevent@0__:set", "*[…")
		}
		last.says("UNSUBSCRIBE __keyevent@0__:set", "*[…")
		login("root").says("PUBLISH a:1 x", ":3", "PUBLISH b:1 x", ":2", "PUBLISH c:1 x", ":1", "PUBLISH __keyevent@0__:set a:1", ":2")
	})
}

func TestACrowdOfLimitedUsersPatternsHoldsUpNoMessage(t *testing.T) {
	const crowd, listeners = 80, 16 // which a node gives to users in turn, so that every 16th is of the crowd
	file := "root all root"
	for i := range crowd * listeners {
		file += fmt.Sprintf("\nu%d data pw prefix=%0900d:", i, i/listeners)
	}
	w := newWorldOf(t, file)
	w.ShortIO = 0
	dial, channel := w.dialer(w.keyAt(w.machines[0], "k")), w.keyAt(w.machines[1], "k")
	publisher := dial().says("AUTH root root", "+OK", "PUBLISH "+channel+" x", ":0")
	var subscribers []*conn
	for i := range crowd * listeners {
		c := dial().says(fmt.Sprint("AUTH u", i, " pw"), "+OK", "UNSUBSCRIBE", "*[…")
		if i%listeners == 0 {
			subscribers = append(subscribers, c)
		} else {
			c.Close()
		}
	}
	w.Slow(w.machines[0], w.machines[1], 25*ms, 0) // so that bytes take time
	w.takesAtMost(250*ms, func() {
		left := crowd
		for _, c := range subscribers {
			w.clients.Go(func() {
				c.send("PSUBSCRIBE *")
				left--
			})
		}
		w.await(func() bool { return left == 0 })
		for _, c := range subscribers {
			c.expect(`*[$"psubscribe"…`)
		}
		publisher.says("PUBLISH "+channel+" x", ":0")
	})
	publisher.says(fmt.Sprintf("PUBLISH %0900d: x", crowd-1), ":1")
}
