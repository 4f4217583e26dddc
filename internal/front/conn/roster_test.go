package conn

import "testing"

func TestAFullRosterOustsOnlyItsOldestStranger(t *testing.T) {
	var r Roster[*Conn]
	r.SetLimit(3)
	var conns [8]Conn
	seat := func(id uint64, kind Kind, wantRoom bool, wantOusted *Conn) {
		t.Helper()
		if room, ousted := r.Seat(&conns[id], id, kind); room != wantRoom || ousted != wantOusted {
			t.Fatalf("connection %d has room: %t, and ousts %+v", id, room, ousted)
		}
	}
	seat(1, Stranger, true, nil)
	seat(2, Stranger, true, nil)
	seat(3, Stranger, true, nil)
	seat(4, Peer, true, nil)
	r.Recognize(&conns[1])
	seat(5, User, true, &conns[2])
	seat(6, User, true, &conns[3])
	for _, id := range []int{2, 4, 4} { // none of which makes room
		r.Remove(&conns[id])
	}
	seat(7, User, false, nil)
	r.Remove(&conns[1])
	seat(7, User, true, nil)
	if all := r.All(); len(all) != 3 || all[0] != &conns[5] || r.Find(3) != nil {
		t.Errorf("the roster has %d connections", len(all))
	}
}

func TestAShutRosterTakesOnlyPeers(t *testing.T) {
	var r Roster[*Conn]
	r.SetLimit(3)
	r.Shut()
	for id, kind := range []Kind{Stranger, User, Peer} {
		if room, _ := r.Seat(new(Conn), uint64(id), kind); room != (kind == Peer) {
			t.Errorf("kind %d has room: %t", kind, room)
		}
	}
}
