package replication

import (
	"strings"
	"testing"
	"time"
)

func TestALinkIsReplacedForSilenceButNotForASlowDisk(t *testing.T) {
	p := newPair(t, 1, 1<<30)
	p.a.Keeper.Env.FailureTimeout = time.Second
	replaced := func() bool { return strings.Contains(p.a.logged.String(), errSilent.Error()) }
	p.epoch([]*node{p.a, p.b})
	p.write(p.a, 1)
	p.b.Disk().Stall(10 * time.Second)
	p.write(p.a, 1)
	must(0, p.world.Run(time.Minute))
	if replaced() {
		t.Fatal("a link that waited for a sync, or was idle, was replaced")
	}

	p.world.Cut(p.a.Machine, p.b.Machine)
	p.epoch([]*node{p.a, p.b}) // whose first message needs no sync
	p.await("the link to be replaced", replaced)
	if p.a.Jammed(p.b.self.Node) {
		t.Error("a link that had been answered counts as jammed")
	}
}

func TestAReceiverThatHoldsALinkBackStillAnswers(t *testing.T) {
	p := newPair(t, 1, 1<<30)
	p.a.Keeper.Env.FailureTimeout = time.Second
	p.epoch([]*node{p.a, p.b})
	p.write(p.a, 1)
	p.b.Disk().Stall(12 * time.Second)
	congested := false
	p.world.After(7*time.Second, func() { congested = p.b.Keeper.Journal.Congested() })
	p.write(p.a, 10_000)
	if !congested {
		t.Fatal("the receiver's journal was not far behind")
	}
	if strings.Contains(p.a.logged.String(), errSilent.Error()) {
		t.Error("the link was replaced")
	}
}
