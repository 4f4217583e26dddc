package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
)

// redis-py gives up on a push once two of its keys belong to one cached reply, and keeps the rest for good.
func TestEachInvalidationNamesOneKey(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().tracks("").says("MGET {k}a {k}b", "*[_ _]", "GET {k}c", "_")
	w.dial().says("MSET {k}a 1 {k}b 1 {k}c 1", "+OK")
	c.expect(invalidate("{k}a"), invalidate("{k}b"), invalidate("{k}c")).isToldNothing()
}

func TestAStuckCommandHoldsBackNoInvalidation(t *testing.T) {
	for _, stuck := range []string{"LPOP %s", "LLEN %s"} {
		t.Run(stuck, func(t *testing.T) {
			w := newWorld(t, gateway.Config{Timeout: time.Minute})
			far := w.keyApartFrom("k")
			c, writer := w.dial().says("RPUSH "+far+" a", ":1").tracks("").says("GET k", "_"), w.dialer("k")()
			w.Slow(w.front, w.active(far), 20*time.Second, 0)
			c.send(fmt.Sprintf(stuck, far))
			w.pass(200 * ms)
			writer.says("SET k 1", "+OK")
			began := w.Now()
			for c.next().String() != invalidate("k") {
				continue // the stuck read's own key comes first
			}
			if w.Now()-began > time.Second {
				t.Errorf("behind %s it came after %s", stuck, w.Now()-began)
			}
		})
	}
}

// The first invalidation goes ahead of the read's old value, so another must follow that, though a write is still stuck.
func TestAnInvalidationThatWentAheadFollowsTheReplyToo(t *testing.T) {
	w := newWorld(t, gateway.Config{Timeout: time.Minute})
	far := w.keyApartFrom("k")
	c, writer := w.dial().tracks("").says("GET k", "_", "EXISTS "+far, ":0"), w.dialer("k")()
	w.Slow(w.front, w.active(far), 600*ms, 0)
	c.send("EXISTS "+far, "GET k")
	w.pass(10 * ms)
	writer.says("SET k 1", "+OK")
	c.expect(invalidate("k"), ":0", "_", invalidate("k"))
}

func TestALongCommandInvalidatesOnlyItsKey(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	members := strings.Repeat(" m", 5000)
	c := w.dial().tracks("").says("GET k", "_", "SADD s"+members, ":1").isToldNothing()
	c.says("SMISMEMBER s"+members, "*[…").isToldNothing()
	w.dial().says("DEL s", ":1")
	c.expect(invalidate("s")).isToldNothing()
}

func TestARedirectEndsWhenEitherSideChangesItsUser(t *testing.T) {
	users := must(auth.ParseUsers("shop data pohs\ncarts data strac prefix=cart:"))
	w := newWorld(t, gateway.Config{Workers: 2, Users: func() auth.Users { return users }})
	writer := w.dial().says("AUTH shop pohs", "+OK")
	pair := func(login string) (source, target *conn, broken string) {
		source, target = w.dial().says(login, "+OK"), w.dial().says(login, "+OK", "HELLO 3", "%[…")
		id := target.send("CLIENT ID").next().Text
		return source.tracks("BCAST REDIRECT " + id), target, `>[$"tracking-redir-broken" :` + id + `]`
	}

	source, target, broken := pair("AUTH shop pohs")
	target.says("RESET", "+RESET", "HELLO 3 AUTH carts strac", "%[…")
	writer.says("SET payroll:a 1", "+OK")
	target.expect(invalidateAll)
	writer.says("SET payroll:b 1", "+OK")
	source.expect(broken).Close()
	target.isToldNothing()

	source, target, _ = pair("AUTH carts strac")
	source.says("AUTH shop pohs", "+OK")
	target.expect(invalidateAll)
	w.pass(time.Second)
	writer.says("SET payroll:c 1", "+OK")
	target.isToldNothing()
}

func TestARedirectFindsNoStrangerOnAnotherGateway(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	id := w.dial().send("CLIENT ID").next().Text
	other := w.otherGateway()
	w.dialFrom(w.clients, other).says("PING", "+PONG")
	w.dialFrom(w.clients, other).says("CLIENT TRACKING ON REDIRECT "+id, "-ERR The client ID…")
}
