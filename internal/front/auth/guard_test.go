package auth

import (
	"fmt"
	"testing"
	"time"
)

func onlyRight(_, password string) Rights {
	if password == "right" {
		return Data
	}
	return 0
}

func TestGuardSlowsOnlyTheGuesser(t *testing.T) {
	var g Guard
	for i := range FreeGuesses {
		if _, slowed := g.Check(onlyRight, fmt.Sprintf("[2001:db8::%d]:%d", i, i), "shop", fmt.Sprint(i), time.Hour); slowed {
			t.Fatalf("slowed after %d guesses", i)
		}
	}
	for _, c := range []struct {
		from, user string
		after      time.Duration
		admitted   bool
	}{
		{"[2001:db8::ffff]:1", "shop", 0, false},
		{"[2001:db8::1]:1", "ops", 0, true},
		{"[2001:db8:1::1]:1", "shop", 0, true},
		{"[2001:db8::1]:1", "shop", GuessInterval, true},
	} {
		if rights, slowed := g.Check(onlyRight, c.from, c.user, "right", time.Hour+c.after); slowed == c.admitted || (rights != 0) != c.admitted {
			t.Errorf("%+v: rights %d, slowed %t", c, rights, slowed)
		}
	}
}

func TestAnOutdatedPasswordLocksNobodyOut(t *testing.T) {
	var g Guard
	for range 10 * FreeGuesses {
		g.Check(onlyRight, "192.0.2.1:1", "shop", "outdated", 0)
	}
	if rights, _ := g.Check(onlyRight, "192.0.2.1:2", "shop", "right", 0); rights != Data {
		t.Error("the right password was refused")
	}
}

func TestGuardForgetsOldSources(t *testing.T) {
	var g Guard
	for i := range 5 * guardedSources {
		g.Check(onlyRight, "192.0.2.1:1", fmt.Sprint(i), "wrong", 0)
	}
	if n := len(g.newer) + len(g.older); n > 2*guardedSources {
		t.Errorf("%d sources are remembered", n)
	}
}
