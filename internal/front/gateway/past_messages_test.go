package gateway_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
)

func newGuestsWorld(t *testing.T) *world {
	users := must(auth.ParseUsers("guest read tseug\nroot all toor"))
	return newWorld(t, gateway.Config{Users: func() auth.Users { return users }})
}

// replay asks for the channel news from a record on, with a pass unless that is "".
func (w *world) replay(login, from, pass string) (push string) {
	if pass != "" {
		pass = " COPIES PASS " + pass
	}
	c := w.dialer("news")().says("HELLO 3 AUTH "+login, "%…", "LISTEN.TO CHANNEL news 1", "+OK")
	c.send(fmt.Sprint("LISTEN.FROM ", resp.Slot([]byte("news"))*partitions/partmap.Slots, " 1 0 0 0 ", from, " 0", pass))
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
		if push := w.replay("guest tseug", "1", ""); strings.Contains(push, "past") {
			t.Fatal("a reader has got", push)
		}
		w.dial().says("AUTH guest tseug", "+OK", "SUBSCRIBE news", "*[…")
	}
	if push := w.replay("root toor", "1", ""); !strings.Contains(push, "past") {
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

func TestAReaderHearsNoPastMessageAfterARoleChange(t *testing.T) {
	users := must(auth.ParseUsers("guest read tseug\nearly read ylrae\nroot all toor"))
	w := newWorld(t, gateway.Config{Users: func() auth.Users { return users }})
	passOf := func(login string) string {
		c := w.dialer("news")().says("HELLO 3 AUTH "+login, "%…")
		c.send(fmt.Sprint("LISTEN.FROM ", resp.Slot([]byte("news"))*partitions/partmap.Slots, " 1 0 0 0 0 0 COPIES PASS 0 0"))
		for {
			if at := regexp.MustCompile(`^>\[\+at :\d+ :(\d+) .* :(\d+)\]$`).FindStringSubmatch(c.next().String()); at != nil {
				return at[1] + " " + at[2]
			}
		}
	}
	early := passOf("early ylrae")
	w.dial().says("AUTH root toor", "+OK", "PUBLISH news past", ":0")
	late := passOf("guest tseug")
	w.restartAll()
	from, _, _ := strings.Cut(early, " ")
	_, signature, _ := strings.Cut(late, " ")
	for with, pass := range map[string]string{"no pass": "", "a later one": late, "another user's": early, "one that it has changed": from + " " + signature} {
		if push := w.replay("guest tseug", from, pass); strings.Contains(push, "past") {
			t.Errorf("with %s, it has got %s", with, push)
		}
	}
	if push := w.replay("early ylrae", from, early); !strings.Contains(push, "past") {
		t.Error("the one that was listening has got", push)
	}
}

func TestOnlyAnUnusedDatabaseGivesAPassForAllOfItsLog(t *testing.T) {
	w := newGuestsWorld(t)
	w.dial().says("AUTH root toor", "+OK", "SELECT 1", "+OK", "SET a 1", "+OK")
	w.settle()
	c := w.dialer("news")().says("HELLO 3 AUTH guest tseug", "%…")
	for _, p := range []int{0, partitions, partitions + 1} { // the last two are databases 1 and 2
		c.says(fmt.Sprint("LISTEN.UNUSED ", p), "+OK")
	}
	c.expect(fmt.Sprintf(">[+unused :%d :1 …", partitions+1))
}

func TestAReadersPassGoesWithItThroughAHandover(t *testing.T) {
	w := newGuestsWorld(t)
	machine := w.NewMachine("next")
	next := must(gateway.Start(machine.Boot(), w.config, nil, nil))
	sub := w.dial().says("AUTH guest tseug", "+OK", "SUBSCRIBE news", "*[…")
	moved := w.giveAway()
	w.restartAll()
	w.dialer("news")().says("AUTH root toor", "+OK", "PUBLISH news x", ":…")
	sub.goesOnAt(next, machine, moved)
	sub.expect(message("news", "x"))
}
