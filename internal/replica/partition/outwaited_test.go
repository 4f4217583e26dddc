package partition

import (
	"slices"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/files"
)

func TestASilentNodeIsWaitedForOnlyOnce(t *testing.T) {
	const late = host.Instant(1 + files.SourcePatience)
	first, m := seeker(piece(1, 14, 15))
	m.Node(3).Down = true
	for _, now := range []host.Instant{1, 1, late, late} {
		first.search(m, now, func(partmap.NodeID) files.Supply { return files.NeverHad })
	}
	_, answer := first.ReadOlder(13, first.log.BranchAt(13))
	next, _ := seeker(piece(1, 14, 15))
	for range 4 {
		next.search(m, late, func(partmap.NodeID) files.Supply { return answer })
	}
	if next.lacksHistory() {
		t.Fatal("a new copy waits all over again")
	}
	var d Duties
	if next.tickHistory(&Tick{Map: m, Now: late}, &d); !slices.Equal(d.Awaited, []partmap.Donor{{Node: 3}}) {
		t.Errorf("it would still ask %v", d.Awaited)
	}
}
