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
	congested, room := false, p.b.Disk().Capacity
	p.b.Disk().Capacity = p.b.Disk().Used()
	p.world.After(10*time.Second, func() { congested, p.b.Disk().Capacity = p.b.Keeper.Journal.Congested(), room })
	if p.write(p.a, 2000); !congested {
		t.Fatal("the replica held nothing back")
	}
	must(0, p.world.Run(time.Minute))
	if replaced() {
		t.Fatal("a link that was held back, or idle, was replaced")
	}

	p.world.Cut(p.a.Machine, p.b.Machine)
	p.epoch([]*node{p.a, p.b}) // whose first message needs no sync
	p.await("the link to be replaced", replaced)
	if p.a.Jammed(p.b.self.Node) {
		t.Error("a link that had been answered counts as jammed")
	}
}
