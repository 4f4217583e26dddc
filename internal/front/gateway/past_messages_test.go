package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/known"
)

func newGuestsWorld(t *testing.T) *world {
	users := must(auth.ParseUsers("guest read tseug\nroot all toor"))
	return newWorld(t, gateway.Config{Users: func() auth.Users { return users }})
}

// replay asks for the channel news from the start of its log.
func (w *world) replay(login string) (push string) {
	c := w.dialer("news")().says("HELLO 3 AUTH "+login, "%…", "LISTEN.TO CHANNEL news 1", "+OK")
	c.send(fmt.Sprint("LISTEN.FROM ", resp.Slot([]byte("news"))*partitions/partmap.Slots, " 1 0 0 0 1 0"))
	for !strings.HasPrefix(push, ">[+lost") && !strings.HasPrefix(push, ">[+heard") {
		push = c.next().String()
	}
	return push
}

func TestPastMessagesAreOnlyForUsersWhoMayFollowChanges(t *testing.T) {
	w := newGuestsWorld(t)
	w.dial().says("AUTH root toor", "+OK", "PUBLISH news past", ":0")
	w.restartAll()
	w.settle()
	w.pass(time.Minute)
	for range 2 { // the second time, it has been given a later place
		if push := w.replay("guest tseug"); strings.Contains(push, "past") {
			t.Fatal("a reader has got", push)
		}
		w.dial().says("AUTH guest tseug", "+OK", "SUBSCRIBE news", "*[…")
	}
	if push := w.replay("root toor"); !strings.Contains(push, "past") {
		t.Fatal("a user with every right has got", push)
	}
}

func TestAReaderMissesNothingHoweverLateItsGatewayComesOver(t *testing.T) {
	w := newGuestsWorld(t)
	sub := w.dial().says("AUTH guest tseug", "+OK", "SUBSCRIBE news", "*[…", "SUBSCRIBE __keyevent@1__:set", "*[…")
	home := w.active("news")
	for _, m := range w.machines {
		w.Cut(w.front, m)
	}
	home.Process().Pause()
	w.pass(3 * time.Second)
	home.Process().Resume()
	w.settle()
	w.dialFrom(w.clients, w.otherGateway()).says("AUTH root toor", "+OK", "PUBLISH news x", ":…", "SELECT 1", "+OK", "SET a 1", "+OK")
	w.pass(time.Minute)
	w.HealAll()
	sub.SetTimeout(2 * time.Minute)
	heard := sub.next().String() + sub.next().String()
	if !strings.Contains(heard, message("news", "x")) || !strings.Contains(heard, message("__keyevent@1__:set", "a")) {
		t.Fatal("it has heard", heard)
	}
}

func TestAReaderMissesNothingThroughARestartOfAllNodes(t *testing.T) {
	w := newGuestsWorld(t)
	sub := w.dial().says("AUTH guest tseug", "+OK", "SUBSCRIBE news", "*[…")
	w.front.Process().Pause()
	w.restartAll()
	w.dialer("news")().says("AUTH root toor", "+OK", "PUBLISH news x", ":…")
	w.front.Process().Resume()
	sub.expect(message("news", "x"))
}

func TestKnownIssueAReaderHearsPastMessagesAfterARoleChange(t *testing.T) {
	w := newGuestsWorld(t)
	w.dial().says("AUTH root toor", "+OK", "PUBLISH news past", ":0")
	w.restartAll()
	push := w.replay("guest tseug")
	known.Issue(t, strings.Contains(push, "past"), "it has got %s", push)
}
