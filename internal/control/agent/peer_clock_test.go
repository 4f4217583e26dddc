package agent

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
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

func TestAPeerWithALaterMapShowsItsPauseButNotTheSettingOfItsClock(t *testing.T) {
	for _, setByMs := range []int64{0, -5000, 5000} {
		active := partmap.Member{Node: 2, Boot: 1}
		p, a := &contact{}, Agent{self: partmap.Member{Node: 1}}
		a.peers, a.maps.newest = map[partmap.NodeID]*contact{2: p}, &partmap.Map{}
		hear := func(at time.Duration, b beat) (aheadMs int64, saves bool) {
			p.lastBy, p.lastAt, p.last, a.unsaved = active, host.Instant(at), b, false
			a.readPeerClock(p)
			reading, _ := a.clockOf(active)
			return reading.Offset.Milliseconds(), a.unsaved
		}
		if ahead, saves := hear(0, beat{ClockMs: 9000}); ahead != 9000 || !saves {
			t.Errorf("at first it is %d ms ahead; saved at once: %t", ahead, saves)
		}
		if ahead, saves := hear(time.Second, beat{Asked: host.Instant(time.Second), ClockMs: 10000 + setByMs, MapIndex: 1}); ahead != 9000 || saves {
			t.Errorf("once set by %d it is %d ms ahead; saved at once: %t", setByMs, ahead, saves)
		}
		if ahead, saves := hear(2*time.Second, beat{Asked: host.Instant(millis(1600)), ClockMs: 10600 + setByMs, MapIndex: 1}); ahead != 8600 || !saves {
			t.Errorf("after a pause of 400 ms it is %d ms ahead; saved at once: %t", ahead, saves)
		}
	}
}
