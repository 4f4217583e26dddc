// The race detector makes the search many times slower, and it has one thread.

//go:build !race

package main

import "testing"

var (
	three       = bounds{voters: 3, terms: 3, entries: 1, restarts: 1, badDisks: 1}
	five        = bounds{voters: 5, terms: 2, restarts: 1, badDisks: 1}
	threeCloned = bounds{voters: 3, terms: 2, entries: 1, restarts: 1, badDisks: 1, clone: true}
	changing    = bounds{voters: 3, terms: 3, entries: 1, restarts: 1, badDisks: 1, changes: true}
	andBack     = bounds{voters: 3, terms: 2, entries: 2, restarts: 1, badDisks: 1, changes: true, pairs: true}
	fiveCloned  = bounds{voters: 5, terms: 2, badDisks: 1, clone: true}
)

func TestNoScheduleBreaksAPromise(t *testing.T) {
	t.Parallel()
	for _, b := range []bounds{three, five, threeCloned, fiveCloned} {
		if o := search(b); o.broken != "" || !o.rejoined {
			t.Errorf("%+v: a bad disk was made good: %t\n%s", b, o.rejoined, o)
		}
	}
}

func TestTwoOfThreeVotersMayDoWithoutTheThird(t *testing.T) {
	t.Parallel()
	for _, b := range []bounds{changing, andBack} {
		if o := search(b); o.broken != "" || !o.paired {
			t.Errorf("%+v: one report was enough for one of two voters: %t\n%s", b, o.paired, o)
		}
	}
}

func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	for without, b := range map[part]bounds{
		lastReport: three, floor: three, spentVote: three, nextTerm: three, vouchCheck: three, secondRound: five,
		fence: threeCloned, saveClaim: threeCloned, gossip: fiveCloned, committedChange: changing, soundReporter: andBack,
	} {
		t.Run(string(without), func(t *testing.T) {
			t.Parallel()
			if b.without = without; search(b).broken == "" {
				t.Error("no promise is broken without it")
			}
		})
	}
}

func TestNoPermitThatARestartedVoterProlongsOutlastsARecovery(t *testing.T) {
	t.Parallel()
	for voters := 2; voters <= mostVoters; voters++ {
		if o := searchPermits(bounds{voters: voters, restarts: 1, badDisks: 1}); o.broken != "" || !o.rejoined {
			t.Errorf("%d voters: a permit was prolonged: %t\n%s", voters, o.rejoined, o)
		}
	}
	for without, voters := range map[part]int{unbrokenPermit: 3, witnesses: 3, spacedChanges: 3, strictMajority: 4} {
		if searchPermits(bounds{voters: voters, restarts: 1, badDisks: 1, without: without}).broken == "" {
			t.Errorf("no promise is broken without %s", without)
		}
	}
}
