package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
)

const invalidateAll = `>[$"invalidate" _]`

func invalidate(keys ...string) string {
	return `>[$"invalidate" *[$"` + strings.Join(keys, `" $"`) + `"]]`
}

func (c *conn) tracks(options string) *conn {
	c.w.t.Helper()
	return c.says("HELLO 3", "%[…", "CLIENT TRACKING ON "+options, "+OK")
}

// nextReply passes over pushes.
func (c *conn) nextReply() commandtest.Reply {
	for {
		if reply := c.next(); reply.Kind != '>' {
			return reply
		}
	}
}

// isToldNothing shows that no invalidation has come, or is about to.
func (c *conn) isToldNothing() *conn {
	c.w.t.Helper()
	c.w.pass(50 * ms)
	return c.says("PING", "+PONG")
}

func TestATrackedKeyIsInvalidatedOnceByAnyChange(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, writer, other := w.dial().tracks(""), w.dial(), w.keyApartFrom("k")
	for _, change := range []string{"SET k 1", "SET k 1", "EXPIRE k 100", "RENAME k {k}2", "RENAME {k}2 k", "DEL k", "MSET k 2 " + other + " 2",
		"EVAL redis.call('incr',KEYS[1])~redis.call('incr',KEYS[2]) 2 " + other + " k", "DEL " + other + " k"} {
		c.says("EXISTS k", ":…").isToldNothing()
		if reply := writer.send(change).next(); reply.Kind == '-' {
			t.Fatal(change, reply)
		}
		c.expect(invalidate("k"))
	}
	writer.says("SET k 3 PX 300", "+OK", "HSET h f 1 g 2", ":2", "HPEXPIRE h 600 FIELDS 1 f", "*[:1]")
	c.isToldNothing().says("GET k", `$"3"`, "HLEN h", ":2").expect(invalidate("k"), invalidate("h"))
	c.says("MGET k "+other, "*[_ _]", "INCR n", ":1")
	writer.says("DEL k", ":0", "INCR n", ":2", "PUBSUB CHANNELS", "*[]", "PUBLISH __keyspace@0__:none x", ":0")
	c.isToldNothing()
	writer.says("SET "+other+" 1", "+OK")
	c.expect(invalidate(other)).says("CLIENT TRACKING OFF", "+OK")
	writer.says("SET k 1", "+OK")
	c.isToldNothing()
}

func TestAFlushEmptiesTheCachesOfItsDatabase(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, writer, events := w.dial().tracks("NOLOOP"), w.dial(), w.dial().says("PSUBSCRIBE __keyspace@0__:*", "*[…")
	c.says("SELECT 3", "+OK", "GET k", "_").isToldNothing()
	writer.says("SET k 0", "+OK", "FLUSHDB", "+OK", "SELECT 3", "+OK")
	events.expect(`*[$"pmessage"…`).hearsNothing()
	c.isToldNothing()
	writer.says("SET k 3", "+OK")
	c.expect(invalidate("k")).says("GET k", `$"3"`)
	writer.says("FLUSHDB", "+OK")
	c.expect(invalidateAll).isToldNothing().send("FLUSHALL", "PING").expect("+OK", invalidateAll, "+PONG")
}

func TestAClientsOwnWriteIsInvalidatedRightBehindItsReply(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().tracks("")
	c.send("GET k", "SET k 1", "PING").expect("_", "+OK", invalidate("k"), "+PONG").isToldNothing()
	c.send("MULTI", "GET k", "INCR k", "EXEC", "PING").expect("+OK", "+QUEUED", "+QUEUED", `*[$"1" :2]`, invalidate("k"), "+PONG")
}

// These are rueidislock's options and script. It would renew its lock without end if it heard of its own renewals.
func TestNoLoopHidesOnlyAClientsOwnWrites(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, rival := w.dial().tracks("OPTOUT NOLOOP"), w.dial()
	const renew = "EVAL redis.call('set',KEYS[1],'mine')~return~redis.call('get',KEYS[1]) 1 lock"
	for range 20 {
		c.says(renew, `$"mine"`, renew, `$"mine"`)
	}
	c.isToldNothing()
	w.inOneRound([]*conn{c, rival}, []string{renew}, []string{"DEL lock"})
	c.expect(`$"mine"`, invalidate("lock"))
}

func TestOptInAndOptOutCoverOneCommandOrTransaction(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	in, out, writer := w.dial().tracks("OPTIN"), w.dial().tracks("OPTOUT"), w.dial()
	for c, ask := range []string{"CLIENT CACHING YES", "CLIENT CACHING NO"} {
		[]*conn{in, out}[c].says(ask, "+OK", "CLIENT GETREDIR", ":0", "GET {k}a", "_", "GET {k}b", "_", ask, "+OK", "PING", "+PONG", "GET {k}c", "_",
			ask, "+OK", "NONSENSE", "-ERR…", "GET {k}d", "_",
			ask, "+OK", "MULTI", "+OK", "PTTL {k}e", "+QUEUED", "GET {k}f", "+QUEUED", "EXEC", "*[:-2 _]", "GET {k}g", "_")
	}
	writer.says("MSET {k}a 1 {k}b 1 {k}c 1 {k}d 1 {k}e 1 {k}f 1 {k}g 1", "+OK")
	in.expectInvalidated("{k}a", "{k}e", "{k}f")
	out.expectInvalidated("{k}b", "{k}c", "{k}d", "{k}g")
}

// Otherwise a later read, which the client caches, would not be tracked.
func TestAReadThatAnOverloadRefusesUsesUpItsOptOut(t *testing.T) {
	const clients, batches = 64, 1000 // a shorter input is a batch, and only waits
	w := newWorld(t, gateway.Config{RefuseAfter: 4 * ms})
	var conns []*conn
	for range clients {
		conns = append(conns, w.dial().tracks("OPTOUT").says("CLIENT CACHING NO", "+OK", "GET a", "_"))
	}
	w.front.Process().Pause()
	for _, c := range conns {
		c.send(slices.Repeat([]string{"CLIENT CACHING NO", "GET a", "CLIENT TRACKINGINFO"}, batches)...)
	}
	w.pass(5 * ms)
	w.ration(w.front.Process(), 5*time.Microsecond, ms/2, 400)
	for _, c := range conns {
		for range batches {
			c.expect("+OK", "…", `%[$"flags" ~[$"on" $"optout"]…`)
		}
	}
	if w.Stats().Overloaded == 0 {
		t.Error("nothing was refused")
	}
}

// expectInvalidated takes those keys in order, in any number of pushes.
func (c *conn) expectInvalidated(keys ...string) {
	c.w.t.Helper()
	for len(keys) > 0 {
		push := c.next()
		n := min(len(push.Parts[1].Parts), len(keys))
		if push.String() != invalidate(keys[:n]...) {
			c.w.t.Fatalf("got %s, want %v", push, keys)
		}
		keys = keys[n:]
	}
	c.isToldNothing()
}

func TestBroadcastTellsOfEveryKeyWithAPrefixThatTheUserMayRead(t *testing.T) {
	users := must(auth.ParseUsers("shop data pohs prefix=seat:1 prefix=?\nroot all toor"))
	w := newWorld(t, gateway.Config{Users: func() auth.Users { return users }})
	c, writer := w.dial().says("AUTH shop pohs", "+OK").tracks("BCAST PREFIX seat: PREFIX ?["), w.dial().says("AUTH root toor", "+OK")
	writer.says("SET seat:2 x", "+OK", "SET ?x x", "+OK", "SET seat:1__:?[ x", "+OK")
	c.expectInvalidated("seat:1__:?[")
	writer.says("SELECT 2", "+OK", "SET ?[a x", "+OK", "SET ?[a y", "+OK")
	c.expect(invalidate("?[a"))
}

func TestInvalidationsReachAClientThatIsBlockedOrInATransaction(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, writer := w.dial().tracks(""), w.dial()
	c.says("GET a", "_", "GET b", "_").send("XREAD BLOCK 0 STREAMS s 0")
	writer.says("SET a 1", "+OK")
	c.expect(invalidate("a"))
	writer.says("XADD s 1 f v", `$"1-0"`)
	c.expect(`%[$"s"…`, invalidate("s")).says("MULTI", "+OK", "GET b", "+QUEUED")
	writer.says("SET b 1", "+OK")
	c.expect(invalidate("b")).says("EXEC", `*[$"1"]`)
	writer.says("SET b 2", "+OK")
	c.expect(invalidate("b"))
}

func TestAnInvalidationNeverPassesTheReplyThatItCancels(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	slow := w.keyApartFrom("k")
	c, writer := w.dial().tracks("").says("GET k", "_", "GET "+slow, "_"), w.dialer("k")()
	w.Slow(w.front, w.active(slow), 100*ms, 0)
	c.send("GET "+slow, "GET k")
	w.pass(10 * ms)
	writer.says("SET k 1", "+OK")
	c.expect("_", "_", invalidate("k"))
}

// A transaction's home reads the other key for it, while that key's node has yet to hear of the watch.
func TestAReadThatPassesItsWatchIsCancelled(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().tracks("")
	for i := range 8 { // since either partition may be the home
		near := fmt.Sprint("near", i)
		far := fmt.Sprint("{", w.keyApartFrom(near), "}", i)
		writer, slow := w.dialer(far)(), w.active(far)
		c.says("GET "+near, "_")
		w.Slow(w.front, slow, 200*ms, 0)
		c.says("MGET "+near+" "+far, "*[_ _]")
		writer.says("SET "+far+" 1", "+OK")
		c.expect(invalidate(far))
		w.Slow(w.front, slow, 0, 0)
		w.pass(time.Second)
	}
}

func TestAPipelineOfNewKeysWaitsOnceForItsWatches(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().tracks("OPTIN")
	for _, m := range w.machines {
		w.Slow(w.front, m, 5*ms, 0)
	}
	var pairs []string
	for i := range 15 {
		pairs = append(pairs, "CLIENT CACHING YES", "+OK", "MULTI", "+OK", fmt.Sprint("GET k", i), "+QUEUED", "EXEC", "*[_]")
	}
	w.takesAtMost(30*ms, func() { c.says(pairs...) })
	c.isToldNothing()
}

func TestAFailoverOrAMoveLosesNoInvalidationAndEmptiesNoCache(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, prefixed, writer := w.dial().tracks(""), w.dial().tracks("BCAST PREFIX k"), w.dialFrom(w.clients, w.otherGateway())
	p := resp.Slot([]byte("k")) * partitions / partmap.Slots
	for _, fault := range []func(){
		func() {
			w.ask(admin.Request{Op: admin.OpMove, Partition: p, Node: w.active(w.keyApartFrom("k")).Name()})
		},
		func() { w.active("k").Process().Kill() },
	} {
		c.says("GET k", "…", "GET {k}same", "_")
		fault()
		writer.says("INCR k", ":…")
		c.expectInvalidated("k")
		prefixed.expectInvalidated("k")
	}
}

func TestAGatewayThatIsCutOffEmptiesTheCaches(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, prefixed := w.dial().tracks("").says("GET k", "_"), w.dial().tracks("BCAST")
	w.Cut(w.front, w.active("k"))
	w.takesAtMost(4100*ms, func() {
		c.expect(invalidate("k"))
		prefixed.expect(invalidateAll)
	})
	w.HealAll()
	prefixed.expect(invalidateAll) // for what it has cached meanwhile, through other connections
	c.says("GET k", "_").isToldNothing()
	w.dial().says("SET k 1", "+OK")
	c.expect(invalidate("k"))
}

func TestTrackingGoesOnAfterAHandoverOrACrash(t *testing.T) {
	for name, replace := range map[string]func(*conn){
		"handover": func(c *conn) {
			m := c.w.giveAway()
			if m.CachesNothing {
				c.expect(invalidate("k"))
			}
			c.goesOnAt(c.w.Gateway, c.w.front, m)
		},
		"crash": func(c *conn) { c.crash() },
	} {
		for _, mode := range []string{"", "BCAST PREFIX k"} {
			t.Run(name+" "+mode, func(t *testing.T) {
				w := newKeptWorld(t)
				c, writer := w.dial().tracks(mode).says("GET k", "_"), w.dialer("k")()
				writer.says("SET k 1", "+OK")
				c.expect(invalidate("k")).says("GET k", `$"1"`)
				if replace(c); name == "crash" || mode != "" {
					c.expect(invalidateAll)
				} else {
					c.isToldNothing() // since rueidisaside hangs at a null
				}
				w.pass(100 * ms)
				c.send("GET k").nextReply()
				writer.says("SET k 2", "+OK")
				c.expectInvalidated("k")
			})
		}
	}
}

func TestATrackingClientIsClosedIfTheSuccessorCannotTrack(t *testing.T) {
	w, successor := newWorld(t, gateway.Config{}), &taker{old: true}
	c, _ := w.dial().tracks("").says("GET k", "_"), w.dial().tracks("OPTIN")
	w.SetSuccessor(successor)
	for range w.Invitations() {
		w.pass(10 * ms)
	}
	if c.expectEnd(); len(successor.taken) != 1 || successor.taken[0].Tracks {
		t.Errorf("want only the one that has cached nothing to move: %+v", successor.taken)
	}
}

func TestRedirectSendsInvalidationsOnAnotherConnection(t *testing.T) {
	w := newWorld(t, gateway.Config{Workers: 2, Users: shop()})
	login := func() *conn { return w.dial().says("AUTH shop pohs", "+OK") }
	target, c, writer := login(), login(), login()
	id := target.send("CLIENT ID").next().Text
	target.says("SUBSCRIBE __redis__:invalidate", "*[…")
	w.dial().says("AUTH root toor", "+OK", "CLIENT TRACKING ON REDIRECT "+id, "-ERR The client ID…")
	c.says("CLIENT TRACKING ON REDIRECT 999", "-ERR The client ID…", "CLIENT TRACKING ON REDIRECT "+id, "+OK", "GET k", "_", "GET j", "_")
	writer.says("SET k 1", "+OK")
	target.expect(`*[$"message" $"__redis__:invalidate" *[$"k"]]`)
	c.isToldNothing().Close()
	target.expect(`*[$"message" $"__redis__:invalidate" _]`)

	c = login().tracks("REDIRECT "+id).says("GET k", `$"1"`)
	successor := new(taker)
	w.SetSuccessor(successor)
	for range w.Invitations() {
		w.pass(10 * ms)
		break // the target is the first
	}
	target.expectEnd()
	w.SetSuccessor(nil)
	w.pass(time.Second)
	writer.says("SET k 2", "+OK")
	c.expect(`>[$"tracking-redir-broken" :` + id + `]`)
}

func TestAnotherLoginEmptiesTheCacheAndResetEndsTracking(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	c, writer := w.dial().says("AUTH shop pohs", "+OK").tracks(""), w.dial().says("AUTH shop pohs", "+OK")
	c.says("GET k", "_", "AUTH root toor", "+OK").expect(invalidateAll).says("GET k", "_")
	writer.says("SET k 1", "+OK")
	c.expect(invalidate("k")).says("GET k", `$"1"`, "RESET", "+RESET", "HELLO 3 AUTH shop pohs", "%[…")
	writer.says("SET k 2", "+OK")
	c.isToldNothing().says("CLIENT TRACKING ON", "+OK", "GET k", `$"2"`, "HELLO 2", "*[…")
	writer.says("SET k 3", "+OK")
	c.isToldNothing()
}

func TestAFullTableInvalidatesItsOldestKeys(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 2 << 20}) // which leaves a mebibyte
	c, padding := w.dial().tracks(""), strings.Repeat("x", 60<<10)
	for i := range 16 {
		c.says(fmt.Sprint("GET ", i, padding), "_")
	}
	c.isToldNothing().send("GET last"+padding).expect(invalidate("0"+padding), "_")
}

func TestAClientThatDoesNotReadIsOwedOneNull(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, writer, padding := w.dial().tracks("BCAST"), w.dial(), strings.Repeat("x", 30<<10)
	const writes = 100
	for i := range writes {
		writer.says(fmt.Sprint("SET ", i, padding, " 1"), "+OK")
	}
	w.pass(50 * ms)
	for told := 0; c.next().String() != invalidateAll; told++ {
		if told > writes/2 {
			t.Fatal("the gateway has kept them all")
		}
	}
	c.isToldNothing()
}

func TestTrackingBeginsWhenTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	w := newWorldAt(t, gateway.Config{}, format.Oldest)
	const refused = "-ERR client-side caching is not supported here…"
	w.dialer("k")().says("CLIENT TRACKING ON", refused)
	c := w.dial().says("CLIENT TRACKING ON", refused, "CLIENT TRACKING ON BCAST", refused).tracks("OPTIN")
	c.says("CLIENT CACHING YES", refused, "GET k", refused, "GET k", "_")
	for w.nodes[0].Map().Level() < format.Latest {
		w.ask(admin.Request{Op: admin.OpFinishUpgrade})
		w.pass(time.Second)
	}
	c.says("CLIENT CACHING YES", "+OK", "GET k", "_").isToldNothing()
	w.dial().says("SET k 1", "+OK")
	c.expect(invalidate("k"))
}

func TestARestoreInvalidatesWhatItMayHaveChanged(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	writer := w.dial().says("SET k old", "+OK")
	b := w.backUp()
	writer.says("SET k new", "+OK")
	c := w.dial().tracks("").says("GET k", `$"new"`)
	w.restore(b)
	c.expect(invalidate("k"))
	w.pass(5 * time.Second)
	c.says("GET k", `$"old"`).isToldNothing()
	writer.says("DEL k", ":1")
	c.expect(invalidate("k"))
}

func TestACrowdedNodeCostsTrackedKeysBeforeSubscribers(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	const channel = "__keyspace@0__:k"
	subscriber, c, padding := w.dial().says("SUBSCRIBE "+channel, "*[…"), w.dial().tracks("").says("GET k", "_"), strings.Repeat("x", 60<<10)
	for i := range 300 { // which makes the gateway the greediest listener
		c.says(fmt.Sprint("GET {k}", i, padding), "_")
	}
	dial := w.dialer("k")
	for range 15 {
		listener := dial().says("HELLO 3", "%…")
		for i := range 3900 {
			listener.send(fmt.Sprintf("LISTEN.TO PATTERN p%d* 1", i))
		}
		listener.expect(slices.Repeat([]string{"+OK"}, 3900)...)
	}
	c.expect(`>[$"invalidate" *[…`)
	w.pass(3 * time.Second)
	w.dial().says("SET k 1", "+OK", "PUBSUB NUMSUB "+channel, `*[$"`+channel+`" :1]`)
	if subscriber.expect(message(channel, "set")); w.Stats().LinksLost > 0 {
		t.Error("a link was lost")
	}
}
