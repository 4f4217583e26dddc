package gateway_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/simhost"
)

func TestSubscriptionsAreAnsweredAfterUnsavedMessagesWereCut(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	home := w.active("news")
	publisher := w.dialer("news")().says("PUBLISH news saved", ":0")
	w.allBut(home, func(m *simhost.Machine) { w.Cut(home, m) })
	publisher.send(slices.Repeat([]string{"PUBLISH news lost"}, 200)...)
	w.pass(3 * time.Second)
	home.Process().Kill()
	w.HealAll()
	w.start(slices.Index(w.machines, home))
	for w.active("news") != home {
		w.pass(time.Second)
	}
	w.dial().says("SUBSCRIBE news", "*[…")
	leaving := w.dial().says("SUBSCRIBE news", "*[…")
	w.takesAtMost(100*ms, func() {
		leaving.says("UNSUBSCRIBE news", "*[…")
		w.dial().says("SUBSCRIBE news", "*[…")
	})
}

func TestAReaderOutlastsARoleChangeAtTheFinishOfAnUpgrade(t *testing.T) {
	w := newGuestsWorldAtOldest(t)
	sub, home := w.dial().says("AUTH guest tseug", "+OK", "SUBSCRIBE news", "*[…"), w.active("news")
	w.front.Process().Pause() // so it has no pass
	w.finishUpgrade()
	home.Process().Kill()
	w.pass(2 * time.Second)
	w.dialFrom(w.clients, w.otherGateway()).says("AUTH root toor", "+OK", "PUBLISH news past", ":…")
	w.front.Process().Resume()
	sub.expect(message("news", "past"))
}

func TestAPastPlaceNeedsAPassAMinuteAfterAnUpgrade(t *testing.T) {
	w := newGuestsWorldAtOldest(t)
	w.dial().says("AUTH root toor", "+OK", "PUBLISH news past", ":0")
	w.dial().says("AUTH guest tseug", "+OK", "SUBSCRIBE news", "*[…")
	w.finishUpgrade()
	w.pass(time.Minute)
	if push := w.replay("guest tseug", "1", ""); strings.Contains(push, "past") {
		t.Fatal("a reader has got", push)
	}
}

func newGuestsWorldAtOldest(t *testing.T) *world {
	t.Parallel()
	users := must(auth.ParseUsers("guest read tseug\nroot all toor"))
	return newWorldAt(t, gateway.Config{Users: func() auth.Users { return users }}, format.Oldest)
}

func (w *world) finishUpgrade() {
	w.ask(admin.Request{Op: admin.OpFinishUpgrade})
	for _, n := range w.nodes {
		w.await(func() bool { return n.Map().Level() == format.Latest })
	}
}

// A node has its map a moment before it has the cluster's clock.
func TestANodeThatHasJustStartedGivesNoTokenOfZero(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	for i := range 6 {
		m := w.machines[i%3]
		m.Process().Kill()
		w.pass(time.Duration(i) * time.Second)
		w.start(i % 3)
		for c := w.dialFrom(w.clients, m.Name()+":7000"); ; {
			if info := c.send("CHANGES.INFO").next().String(); strings.Contains(info, `$"token" :0`) {
				t.Fatal("it has given", info)
			} else if strings.Contains(info, `$"token"`) {
				break
			}
		}
		w.settle()
	}
}

func TestANodeThatHasJustStartedTellsTheTimeAfterTheClocksWereCorrected(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	for _, m := range w.machines {
		m.JumpWall(time.Hour)
	}
	w.await(func() bool { return w.nodes[0].Map().SkewMs != 0 })
	for i := range 6 {
		m := w.machines[i%3]
		m.Process().Kill()
		w.pass(time.Duration(i) * time.Second)
		w.start(i % 3)
		for c := w.dialFrom(w.clients, m.Name()+":7000"); w.nodes[i%3].ClockMs(m.Process().Now()) == 0; {
			told := time.Unix(must(strconv.ParseInt(c.send("TIME").next().Parts[0].Text, 10, 64)), 0)
			if off := told.Sub(m.Process().Wall()); off.Abs() > 2*time.Second {
				t.Fatal("its TIME is off by", off)
			}
		}
		w.settle()
	}
}
