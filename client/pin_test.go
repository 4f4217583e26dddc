package client

import (
	"errors"
	"slices"
	"testing"
	"time"
)

var own, restored, foreign = Identity{Cluster: "own", History: "h"}, Identity{Cluster: "restored", History: "h"}, Identity{Cluster: "foreign", History: "other"}

func TestSeedsMustAgreeAtTheStart(t *testing.T) {
	now := time.Now()
	p := NewPin("a", "b", "c")
	if err := p.Admit("a", foreign, now); !errors.Is(err, ErrUndecided) {
		t.Errorf("the first seed: %v", err)
	}
	for _, addr := range []string{"b", "c"} {
		if err := p.Admit(addr, own, now.Add(time.Hour)); !errors.As(err, new(MixedSeedsError)) {
			t.Errorf("seed %s: %v", addr, err)
		}
	}
	if p.Missed("a"); p.Admit("b", own, now) != nil || p.Identity() != own {
		t.Errorf("with the stranger gone, the cluster is %v", p.Identity())
	}

	p = NewPin("a", "frozen")
	if !errors.Is(p.Admit("a", own, now), ErrUndecided) || p.Admit("a", own, now.Add(seedPatience)) != nil {
		t.Error("a silent seed should be waited for, but not for long")
	}
}

func TestWhenAnotherClusterIsFollowed(t *testing.T) {
	for name, c := range map[string]struct {
		id       Identity
		at       []string
		every    time.Duration
		ownLives bool
		followed bool
	}{
		"a restore at most seeds":      {restored, []string{"s1", "s2"}, time.Second, false, true},
		"a restore at most nodes":      {restored, []string{"n1", "n2"}, time.Second, false, true},
		"a restore at few addresses":   {restored, []string{"s1", "n1"}, time.Second, false, false},
		"a restore at retired nodes":   {restored, []string{"old1", "old2", "old3", "old4"}, time.Second, false, false},
		"a restore beside the cluster": {restored, []string{"s1", "s2", "s3", "n1", "n2"}, time.Second, true, false},
		"a restore seen now and then":  {restored, []string{"s1", "s2"}, time.Minute, false, false},
		"another history everywhere":   {foreign, []string{"s1", "s2", "s3", "n1", "n2", "n3"}, time.Second, false, false},
	} {
		p, now := NewPin("s1", "s2", "s3"), time.Now()
		p.Choose(own)
		p.SetNodes([]string{"old1", "old2", "old3", "old4"})
		p.SetNodes([]string{"n1", "n2", "n3"})
		for range 20 {
			if now = now.Add(c.every); c.ownLives {
				p.Heard()
			}
			for _, addr := range c.at {
				if err := p.Admit(addr, c.id, now); errors.As(err, new(*WrongClusterError)) == (p.Identity() == c.id) {
					t.Fatalf("%s: got %v with the identity %v", name, err, p.Identity())
				}
			}
		}
		if followed := p.Identity() == c.id; followed != c.followed {
			t.Errorf("%s: followed is %v", name, followed)
		}
	}
}

func TestAMapKeepsToItsClusterAndForgetsRetiredAddresses(t *testing.T) {
	pin, now := NewPin("seed"), time.Now()
	m := NewPinnedMap(1, pin)
	learn := func(id Identity, version uint64, active string) bool {
		now = now.Add(time.Minute)
		return m.Learn(News{Question{0, now}, version, map[int]string{0: active}, "seed", id, 0})
	}
	if !learn(own, 5, "a") || !learn(own, 6, "b") || learn(foreign, 9, "x") || learn(restored, 2, "y") {
		t.Error("the wrong news was believed")
	}
	if m.Active(0) != "b" || !slices.Equal(pin.Addrs(), []string{"b", "seed"}) {
		t.Errorf("the active is %s, and the addresses are %v", m.Active(0), pin.Addrs())
	}
}
