package main

import (
	"io"
	"maps"
	"strings"
	"testing"
)

func TestOnlyARiseOfTheTotalByOverTwoPercentFails(t *testing.T) {
	recorded := counts{"parsing": 400, "journal": 600}
	for _, c := range []struct {
		counted counts
		fails   bool
	}{
		{counts{"parsing": 420, "journal": 600}, false},
		{counts{"parsing": 421, "journal": 600}, true},
		{counts{"parsing": 100, "moved": 900}, false},
		{counts{"parsing": 1000, byTheClock: 500}, false},
		{counts{"parsing": 1}, false},
	} {
		if err := judge(io.Discard, "case", c.counted, recorded); (err != nil) != c.fails {
			t.Errorf("%v: %v", c.counted, err)
		}
	}
	if judge(io.Discard, "new", recorded, nil) == nil {
		t.Error("a case with no figure passes")
	}
}

func TestTheServersOwnInstructionsAreCountedOnce(t *testing.T) {
	const (
		parse = "example.com/baton/internal/front/resp.(*Parser).scan"
		read  = "example.com/baton/internal/testing/simhost.(*endpoint).Read"
		run   = "example.com/baton/internal/platform/loop.(*Loop).Run"
		stale = "example.com/baton/internal/storage/journal.(*Journal).Run"
	)
	text := strings.Join([]string{
		"events: Ir", "summary: 1000",
		"fn=(1) " + parse + "'" + run + "'" + stale, "0 30",
		"cfn=(2) runtime.memmove'" + parse + "'" + run, "calls=2 0", "0 7", "0 3",
		"fn=(2)", "0 7",
		"fn=(3) runtime.memmove'" + read + "'" + run, "0 500",
		"fn=(4) " + run, "0 5",
	}, "\n")
	p := profile{}
	for stack, n := range ownCosts(text) {
		p.add(nodeStages, strings.Split(stack, "'"), float64(n))
	}
	if want := (counts{"parsing": 40, "event loop and the rest": 5}); !maps.Equal(p.counts(), want) {
		t.Errorf("counted %v, want %v", p.counts(), want)
	}
}
