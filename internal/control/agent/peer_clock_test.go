package agent

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

func TestAnActivesClockIsKnownHoweverOftenItsNodeHasRestarted(t *testing.T) {
	active, p := partmap.Member{Node: 2, Boot: 1}, &contact{}
	a := Agent{self: partmap.Member{Node: 1}}
	a.peers, a.own = map[partmap.NodeID]*contact{2: p}, []record.PartitionID{0}
	a.maps.newest = &partmap.Map{Entries: []*partmap.Entry{{Active: active}}}
	for boot := range partmap.BootID(20) {
		p.lastBy, p.last.ClockMs = partmap.Member{Node: 2, Boot: boot + 1}, 1000*int64(boot+1)
		a.readPeerClock(p)
	}
	if reading, known := a.clockOf(active); !known || reading.At(0).FromMs != 1000 {
		t.Errorf("its clock is at %+v: %t", reading, known)
	}
	if len(p.steady) > 3 {
		t.Errorf("%d readings are kept", len(p.steady))
	}
}
