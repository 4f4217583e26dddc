package auth

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func usersOf(text string) Users {
	users, err := ParseUsers(text)
	if err != nil {
		panic(err)
	}
	return users
}

var onlyRight = usersOf("shop data right\nops data right")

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
		if grant, slowed := g.Check(onlyRight, c.from, c.user, "right", time.Hour+c.after); slowed == c.admitted || (grant.Rights != 0) != c.admitted {
			t.Errorf("%+v: rights %d, slowed %t", c, grant.Rights, slowed)
		}
	}
}

func TestGuessesLockOutNoRandomKey(t *testing.T) {
	for password, admitted := range map[string]bool{
		"3f9c07d1b2a64e58c1d0f7a9e4b3826d":     true,
		"3F9C07D1-B2A6-4E58-81D0-F7A9E4B3826D": true,
		"3f9c07d1b2a64e58":                     false,
		strings.Repeat("password", 4):          false,
		strings.Repeat("1234567890", 4):        false,
		strings.Repeat("dead1", 8):             false,
	} {
		var g Guard
		users := usersOf("shop data " + password)
		for i := range 2 * FreeGuesses {
			for _, stem := range []string{"", "0123456789abcdef0123456789abcdef", phrase} {
				if grant, _ := g.Check(users, "192.0.2.1:1", "shop", fmt.Sprint(stem, i), 0); grant.Rights != 0 {
					t.Fatalf("%s%d was admitted", stem, i)
				}
			}
		}
		if grant, slowed := g.Check(users, "192.0.2.1:2", "shop", password, 0); slowed == admitted || (grant.Rights == Data) != admitted {
			t.Errorf("%s: rights %d, slowed %t", password, grant.Rights, slowed)
		}
	}
}

const phrase = "correct-horse-battery-staple-number-"

func TestGuessesAtALongPhraseAreSlowed(t *testing.T) {
	var g Guard
	users, judged := usersOf("shop data "+phrase+"500"), 0
	for i := range 501 {
		if _, slowed := g.Check(users, "192.0.2.1:1", "shop", fmt.Sprint(phrase, i), 0); !slowed {
			judged++
		}
	}
	if judged != FreeGuesses {
		t.Errorf("%d guesses were judged, want %d", judged, FreeGuesses)
	}
}

func TestShortGuessesLockOutNoLongPassword(t *testing.T) {
	const password = "q8Zr+Lw2mXh0Tn5/VcYs1KdB7uEaGf3J"
	var g Guard
	users := usersOf("shop data " + password)
	for i := range 2 * FreeGuesses {
		g.Check(users, "192.0.2.1:1", "shop", fmt.Sprint(i), 0)
	}
	if grant, _ := g.Check(users, "192.0.2.1:2", "shop", password, 0); grant.Rights != Data {
		t.Error("the right password was refused")
	}
}

func TestAnOutdatedPasswordLocksNobodyOut(t *testing.T) {
	var g Guard
	for range 10 * FreeGuesses {
		g.Check(onlyRight, "192.0.2.1:1", "shop", "outdated", 0)
	}
	if grant, _ := g.Check(onlyRight, "192.0.2.1:2", "shop", "right", 0); grant.Rights != Data {
		t.Error("the right password was refused")
	}
}

func TestSeveralOutdatedPasswordsLockNobodyOut(t *testing.T) {
	var g Guard
	for i := range 10 * FreeGuesses {
		g.Check(onlyRight, "192.0.2.1:1", "shop", fmt.Sprint("outdated", i%(FreeGuesses-1)), 0)
	}
	if grant, _ := g.Check(onlyRight, "192.0.2.1:2", "shop", "right", 0); grant.Rights != Data {
		t.Error("the right password was refused")
	}
}

func TestGuardForgetsOldSources(t *testing.T) {
	var g Guard
	for i := range 5 * guardedSources {
		g.Check(onlyRight, "192.0.2.1:1", fmt.Sprint(i), "wrong", 0)
	}
	if n := len(g.strangers.newer) + len(g.strangers.older); n > 2*guardedSources || len(g.users) > 0 {
		t.Errorf("%d sources are remembered", n)
	}
}

func TestGuessesAtOtherNamesDoNotLiftTheLimit(t *testing.T) {
	var g Guard
	judged := 0
	for round := range 3 {
		for i := range 2 * FreeGuesses {
			if _, slowed := g.Check(onlyRight, "192.0.2.1:1", "shop", fmt.Sprint(round, i), 0); !slowed {
				judged++
			}
		}
		for i := range 2*guardedSources + 1 {
			g.Check(onlyRight, "192.0.2.1:1", fmt.Sprint(round, i), "wrong", 0)
			g.Check(onlyRight, fmt.Sprintf("[2001:db8:%x::]:1", i), "ops", "wrong", 0)
		}
	}
	if judged != FreeGuesses {
		t.Errorf("%d guesses were judged, want %d", judged, FreeGuesses)
	}
}

func TestClientsBehindOneGatewayAreSlowedApart(t *testing.T) {
	var g Guard
	for i := range 2 * FreeGuesses {
		g.Check(onlyRight, "uid 1000", "shop", fmt.Sprint(i), 0)
	}
	for from, want := range map[string]Rights{"uid 1000": 0, "uid 1001": Data} {
		if grant, _ := g.Check(onlyRight, from, "shop", "right", 0); grant.Rights != want {
			t.Errorf("%s has rights %b, want %b", from, grant.Rights, want)
		}
	}
}

func TestAPasswordThatCameTooEarlyWorksOnceItIsListed(t *testing.T) {
	var g Guard
	g.Check(onlyRight, "192.0.2.1:1", "shop", "new", 0)
	if grant, _ := g.Check(usersOf("shop data right\nshop data new"), "192.0.2.1:1", "shop", "new", 0); grant.Rights != Data {
		t.Error("it is still taken for wrong")
	}
}
