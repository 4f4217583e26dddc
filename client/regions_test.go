package client

import (
	"errors"
	"slices"
	"testing"
	"time"
)

var (
	standby  = Identity{Cluster: "west", History: "h", Pair: "own", Idle: true}
	promoted = Identity{Cluster: "west", History: "h", Pair: "own", Reign: 1}
)

func pinOf(seed, peer string) *Pin {
	p := NewPin(seed)
	p.SetPeers(peer)
	return p
}

func TestAPinFollowsPromotionsAndNeverGoesBack(t *testing.T) {
	p, now := pinOf("e", "w"), time.Now()
	for i, step := range []struct {
		addr    string
		id      Identity
		err     error
		cluster string
	}{
		{"e", own, ErrUndecided, ""},
		{"w", standby, ErrNotPrimary, ""},
		{"e", own, nil, "own"},
		{"w", standby, ErrNotPrimary, "own"},
		{"w", promoted, nil, "west"},
		{"e", own, ErrNotPrimary, "west"},
		{"e", own, ErrNotPrimary, "west"},
		{"e", own, ErrNotPrimary, "west"},
		{"e", Identity{Cluster: "east", History: "h", Pair: "own", Reign: 1, Idle: true}, ErrNotPrimary, "west"},
		{"e", Identity{Cluster: "east", History: "h", Pair: "own", Reign: 2}, nil, "east"},
		{"w", promoted, ErrNotPrimary, "east"},
	} {
		if err := p.Admit(step.addr, step.id, now.Add(time.Duration(i)*3*time.Second)); !errors.Is(err, step.err) || p.Identity().Cluster != step.cluster {
			t.Fatalf("step %d: %v, with cluster %q", i, err, p.Identity().Cluster)
		}
		if other := map[bool]string{true: "e", false: "w"}[step.cluster == "west"]; !slices.Equal(p.Peers(), []string{other}) {
			t.Fatalf("step %d: the peers are %v", i, p.Peers())
		}
	}
	drill := Identity{Cluster: "drill", History: "h", Pair: "restored", Reign: 9}
	if err := p.Admit("w", drill, now); !errors.As(err, new(*WrongClusterError)) {
		t.Errorf("the promoted standby of a restore: %v", err)
	}
}

func TestWhichRegionAPinBeginsWith(t *testing.T) {
	fenced := Identity{Cluster: "own", History: "h", Pair: "own", Idle: true}
	for name, c := range map[string]struct {
		seed, peer Identity // zero if it is silent
		cluster    string
	}{
		"the peer is silent":                   {own, Identity{}, "own"},
		"the seed has not heard of promotion":  {own, promoted, "west"},
		"the seed is fenced":                   {fenced, promoted, "west"},
		"the seed is lost":                     {Identity{}, promoted, "west"},
		"the seed is the standby":              {standby, own, "own"},
		"the seed is lost, and was promoted":   {Identity{}, own, ""},
		"the seed is lost, before a promotion": {Identity{}, standby, ""},
		"the peer is a stranger":               {own, foreign, "own"},
		"a standby's peer is a stranger":       {standby, foreign, ""},
	} {
		for _, order := range [][]string{{"seed", "peer"}, {"peer", "seed"}} {
			p, now := pinOf("seed", "peer"), time.Now()
			for _, at := range []time.Time{now, now.Add(seedPatience)} {
				for _, addr := range order {
					id := map[string]Identity{"seed": c.seed, "peer": c.peer}[addr]
					if id.Cluster != "" && p.Admit(addr, id, at) == nil && id.Cluster != c.cluster {
						t.Errorf("%s, asking %v: %s was let in", name, order, addr)
					}
				}
			}
			if p.Identity().Cluster != c.cluster {
				t.Errorf("%s, asking %v: it began with %q", name, order, p.Identity().Cluster)
			}
		}
	}
}
