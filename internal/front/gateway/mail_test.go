package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/known"
	"example.com/baton/internal/testing/simhost"
)

const behindDoubt = "-UNAVAILABLE An earlier message…"

// incrAndPublish is a script that adds one to a key, and publishes a payload.
func incrAndPublish(key, channel string, payload any) string {
	return fmt.Sprint("EVAL redis.call('publish',ARGV[1],ARGV[2])~return~redis.call('incr',KEYS[1]) 1 ", key, " ", channel, " ", payload)
}

// Some of the scripts are saved and not posted, and some are posted and not listed as such.
func TestASavedTransactionIsPublishedOnceWhoeverDies(t *testing.T) {
	victims := map[string]func(w *world) []*simhost.Machine{
		"its gateway": func(w *world) []*simhost.Machine { return []*simhost.Machine{w.front} },
		"its active":  func(w *world) []*simhost.Machine { return []*simhost.Machine{w.active("a")} },
		"both":        func(w *world) []*simhost.Machine { return []*simhost.Machine{w.front, w.active("a")} },
	}
	for name, choose := range victims {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			channel, dying := w.keyApartFrom("a"), choose(w)
			sub, pub := w.dialer(channel)().says("SUBSCRIBE "+channel, "*[…"), w.dial().says(incrAndPublish("a", channel, 0), ":1")
			w.Slow(w.active("a"), w.front, 10*ms, 0)
			for i := 1; i < 50; i++ {
				pub.send(incrAndPublish("a", channel, i))
				w.pass(ms / 2)
			}
			for _, m := range dying {
				m.Process().Kill()
			}
			w.pass(5 * time.Second)
			must(gateway.Start(w.clients, w.config, must(w.clients.Listen("clients:6379")), nil))
			var saved int
			must(fmt.Sscan(w.dialFrom(w.clients, "clients:6379").send("GET a").next().Text, &saved))
			if saved < 10 {
				t.Fatalf("only %d were saved", saved)
			}
			for i := range saved {
				sub.expect(message(channel, i))
			}
			sub.hearsNothing()
		})
	}
}

// The first message is posted and not listed as such, and its home loses the stamp.
func TestAForcedRecoveryPublishesNoMessageAgain(t *testing.T) {
	w, rows, spares := newSparseWorld(t)
	home, source := rows[0].Plan, rows[1].Plan
	w.dial().says(incrAndPublish("a", "b", "old"), ":2")
	w.killNamed(home[0], home[1], source[0])
	for _, name := range home {
		w.machines[name[1]-'0'].Disk().Wipe()
	}
	startNamed := func(names ...string) {
		for _, name := range names {
			w.start(int(name[1] - '0'))
		}
	}
	startNamed(home[0], home[1], source[0])
	w.pass(5 * time.Second)
	w.recoverThrough(spares[0])
	w.killNamed(source...) // so that the subscriber reaches the new home before the mail does
	w.pass(5 * time.Second)
	sub := w.dial().says("SUBSCRIBE b", "*[…")
	startNamed(source...)
	w.pass(5 * time.Second)
	w.dial().says("GET a", `$"2"`, incrAndPublish("a", "b", "new"), ":3")
	sub.expect(message("b", "new")).hearsNothing()
}

func (w *world) recoverThrough(name string) {
	asked, recovered := name[1]-'0', false
	w.machines[asked].Process().Go(func() {
		for !recovered {
			_, err := w.nodes[asked].Admin(admin.Request{Op: admin.OpRecover})
			recovered = err == nil
			w.machines[asked].Process().Sleep(100 * ms)
		}
	})
	w.await(func() bool { return recovered })
}

func TestAMessageThatWaitsOutAForcedRecoveryIsPublished(t *testing.T) {
	afterARecoveryOfTheHome(t, 5*time.Second).expect(message("b", "waiting")).expect(message("b", "new")).hearsNothing()
}

// afterARecoveryOfTheHome returns a subscriber. "waiting" was published so long after the home had failed, and "new" since.
func afterARecoveryOfTheHome(t *testing.T, gap time.Duration) *conn {
	w, rows, spares := newSparseWorld(t)
	w.dial().says(incrAndPublish("a", "b", "old"), ":2")
	for _, name := range rows[0].Plan {
		w.machines[name[1]-'0'].Process().Pause()
	}
	w.pass(gap)
	w.dial().says(incrAndPublish("a", "b", "waiting"), "-UNKNOWN…")
	source := w.machines[rows[1].Active[1]-'0']
	for _, m := range w.machines { // so that the subscriber reaches the new home before the mail does
		if m != source {
			w.Slow(source, m, 15*ms, 0)
			w.Slow(m, source, 15*ms, 0)
		}
	}
	w.recoverThrough(spares[0])
	sub := w.dial().says("SUBSCRIBE b", "*[…")
	w.pass(time.Second)
	w.dial().says(incrAndPublish("a", "b", "new"), ":4")
	return sub
}

func TestNoMessagePassesOneThatIsInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	channel, active := w.keyApartFrom("a"), w.active("a")
	sub, pub := w.dial().says("SUBSCRIBE "+channel, "*[…"), w.dial().says("DEL a", ":0")
	w.Cut(w.front, active)
	pub.says(incrAndPublish("a", channel, "doubtful"), "-UNKNOWN…")
	pub.says("PUBLISH "+channel+" early", behindDoubt, incrAndPublish(channel, channel, "early"), behindDoubt, "INCR "+channel, ":1")
	w.HealAll()
	if pub.send("EXISTS a").next().String() == ":1" {
		sub.expect(message(channel, "doubtful"))
	}
	w.pass(time.Second)
	pub.says("PUBLISH "+channel+" later", ":1")
	sub.expect(message(channel, "later")).hearsNothing()
}

func TestRaisingTheLevelLosesAndRepeatsNoMessage(t *testing.T) {
	for _, door := range []string{"gateway", "node"} {
		t.Run(door, func(t *testing.T) {
			t.Parallel()
			w := newWorldAt(t, gateway.Config{}, format.Oldest)
			channel, pub := w.keyApartFrom("a"), w.dial()
			if door == "node" {
				pub = w.dialer("a")()
			}
			sub, sent := w.dial().says("SUBSCRIBE "+channel, "*[…"), 0
			publish := func() {
				pub.send(incrAndPublish("a", channel, sent))
				sent++
				w.pass(ms / 2)
			}
			w.Slow(w.active("a"), w.front, 5*ms, 0)
			var finished bool
			w.machines[0].Process().Go(func() {
				must(w.nodes[0].Admin(admin.Request{Op: admin.OpFinishUpgrade}))
				finished = true
			})
			for !finished || w.nodes[0].Map().Level() < format.Latest {
				publish()
			}
			for range 100 {
				publish()
			}
			for i := range sent {
				pub.expect(fmt.Sprint(":", i+1))
				sub.expect(message(channel, i))
			}
			sub.hearsNothing()
		})
	}
}

func TestOnlyANodeMayStampAMessage(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dialer("a")().says("ONCE.STAMPED 1 0 2 1 1 1 "+strings.Repeat("s", len(record.Stamp{}.Append(nil)))+" 3 PUBLISH a x", "-NOPERM only a node…")
}

// If the first were redirected, its client would send it again after the second had been heard.
func TestANodeKeepsTheOrderOfMessagesFromItsOwnPartitionsAndOthers(t *testing.T) {
	atEachLevel(t, gateway.Config{}, func(w *world) {
		w.ShortIO = 0 // a pipeline must arrive whole
		elsewhere, sub := w.keyApartFrom("a"), w.dial().says("SUBSCRIBE c", "*[…")
		w.dialer("a")().says(incrAndPublish(elsewhere, "c", 1), ":1", incrAndPublish("a", "c", 2), ":1")
		sub.expect(message("c", 1), message("c", 2)).hearsNothing()
	})
}

func TestAJamRefusesNewTransactionsAndLosesNoSavedOnesMessage(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	channel, payload := w.keyApartFrom("a"), strings.Repeat("x", 1<<20)
	sub, home := w.dial().says("SUBSCRIBE "+channel, "*[…"), w.dialer(channel)()
	const saved = 10
	for i := range saved {
		home.stallWrites(ms)
		w.dial().send(incrAndPublish("a", channel, fmt.Sprint(i, payload)))
	}
	home.stallWrites(6 * time.Second)
	w.dial().says(incrAndPublish("a", channel, "more"), "-UNAVAILABLE Too many messages…", "INCR a", fmt.Sprint(":", saved+1))
	for i := range saved {
		sub.expect(message(channel, fmt.Sprint(i, payload)))
	}
	sub.hearsNothing()
}

func TestNoMessagePassesOneThatANodeHasForwardedAndIsInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.ShortIO = 0
	elsewhere := w.keyApartFrom("a")
	near, far := w.active("a"), w.active(elsewhere)
	sub, other, pub := w.dial().says("SUBSCRIBE a", "*[…"), w.dialer(elsewhere)(), w.dialer("a")()
	pub.says("INCR a", ":1", "INCR "+elsewhere, ":1")
	other.stallWrites(ms)
	pub.send("INCR a", incrAndPublish(elsewhere, "a", "doubtful"), "PUBLISH a early", incrAndPublish("a", "a", "early"))
	w.pass(history.LongestPause - 50*ms)
	w.CutOneWay(far, near) // so it is saved, but its answer does not come
	pub.expect(":2", "-UNKNOWN…", behindDoubt, behindDoubt)
	w.HealAll()
	sub.expect(message("a", "doubtful"))
	w.pass(time.Second)
	pub.says("PUBLISH a later", ":1")
}

// stallWrites lets none begin on the connection's node for a time, and a little longer.
func (c *conn) stallWrites(d time.Duration) {
	for until := c.w.Now() + d; c.w.Now() < until; c.w.pass(10 * ms) {
		c.says(fmt.Sprint("BATON PAUSE 1 ", history.LongestPause.Milliseconds()), "+OK")
	}
}

// journal/bugs/recovered-home-dropped-waiting-mail.md
func TestKnownIssueARecoveryDropsAMessageThatWasOnItsWay(t *testing.T) {
	first := afterARecoveryOfTheHome(t, 0).next().String()
	known.Issue(t, !strings.Contains(first, "waiting"), "the subscriber first hears %s", first)
}
