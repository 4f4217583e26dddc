package partition

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

func TestHeldHistoryIsAwaitedUntilItsSilentNodeIsRemoved(t *testing.T) {
	c, m := seeker(piece(1, 14, 15))
	c.tables.Names.Reset([]record.Consumer{{Name: "n", Owner: 1, Branch: 1, Seq: 5}})
	m.Node(3).Down = true
	gone := func() bool {
		for _, now := range []host.Instant{1, 1, 1, host.Instant(10 * files.SourcePatience), host.Instant(20 * files.SourcePatience), host.Instant(30 * files.SourcePatience)} {
			c.search(m, now, func(partmap.NodeID) files.Supply { return files.NeverHad })
		}
		_, gone := (&Stream{copy: c, from: 5}).reach(0)
		return gone
	}
	if gone() || c.LacksHistory() {
		t.Errorf("the history counts as gone, or holds up moves: %t", c.LacksHistory())
	}
	if m.Nodes = m.Nodes[:2]; !gone() {
		t.Error("the history is awaited from a node that has been removed")
	}
}

func TestHeldHistoryThatACopyHadTrimmedIsFetchedBack(t *testing.T) {
	c, m := seeker(piece(1, 1, 10), piece(2, 11, 20))
	c.log.Branches = append(c.log.Branches, record.Branch{ID: 2, Index: 9, Seq: 8})
	c.Trim(1, upkeep.Free)
	c.tables.Names.Reset([]record.Consumer{{Name: "n", Owner: 1, Branch: 1, Seq: 5}})
	var d Duties
	if c.tickHistory(&Tick{Map: m}, &d); len(d.FetchOld) != 1 || c.Holds(2) != upkeep.Unread {
		t.Fatalf("it makes %d fetches, and has the hold %v on the later changes", len(d.FetchOld), c.Holds(2))
	}
	later := piece(3, 9, 10)
	later.Branch = 2
	d.FetchOld[0].Finish([]history.Piece{later, piece(3, 1, 8)}, files.Supplied, m)
	if next, gone := (&Stream{copy: c, from: 5}).reach(0); next != 1 || gone {
		t.Errorf("a stream starts at record %d, and the pieces are %s", next, spans(c.log.Pieces))
	}
}

func TestACopyThatCatchesUpStillWantsTheHistoryThatItLetsGo(t *testing.T) {
	c, m := seeker(piece(1, 1, 10), piece(2, 11, 20))
	c.env.HoldHistory = true
	c.tables.Names.Reset([]record.Consumer{{Name: "n", Owner: 1, Branch: 1, Seq: 5}})
	if _, hold := c.Trim(1, upkeep.UnreadBehind); hold != upkeep.Unread {
		t.Fatalf("a member has the hold %v", hold)
	}
	m.Entries[0].Pending = []partmap.NodeID{1}
	c.upkeep().NoteRole(m, 0)
	if _, hold := c.Trim(1, upkeep.UnreadBehind); hold != upkeep.Free {
		t.Fatalf("it has the hold %v", hold)
	}
	if _, gone := (&Stream{copy: c, from: 5}).reach(0); gone || !c.lacksHistory() {
		t.Error("the consumer has lost its place")
	}
}

func TestHistoryThatNoNameIsOwedIsNeitherFetchedNorAwaited(t *testing.T) {
	for name, test := range map[string]struct {
		overruled upkeep.Hold
		consumer  record.Consumer
	}{
		"the disk or a set budget took it": {upkeep.Unread, record.Consumer{Seq: 5}},
		"the name has never read it":       {upkeep.Free, record.Consumer{}},
		"the name takes snapshots":         {upkeep.Free, record.Consumer{Seq: 5, Filter: record.Filter{Resync: true}}},
	} {
		c, m := seeker(piece(1, 1, 10), piece(2, 11, 20))
		m.Node(3).Down = true
		c.Trim(1, test.overruled)
		test.consumer.Name, test.consumer.Owner, test.consumer.Branch = "n", 1, 1
		c.tables.Names.Reset([]record.Consumer{test.consumer})
		var d Duties
		if c.tickHistory(&Tick{Map: m}, &d); len(d.FetchOld) > 0 || c.trimPoint().Seq != 10 {
			t.Errorf("%s: it makes %d fetches, and its trim point is %v", name, len(d.FetchOld), c.trimPoint())
		}
	}
}

// As after a restore, no copy ever had the older history.
func TestHistoryThatAllHaveRefusedIsNotAwaitedAfterARestart(t *testing.T) {
	var bounds files.Bounds
	for _, restarted := range []bool{false, true} {
		c, m := seeker(piece(1, 14, 15))
		c.tables.Names.Reset([]record.Consumer{{Name: "n", Owner: 1}})
		c.LoadBounds(bounds)
		m.Node(3).Down = restarted
		for range 2 {
			c.search(m, 1, func(partmap.NodeID) files.Supply { return files.NeverHad })
		}
		if bounds, _ = c.Bounds(); c.trimPoint().Seq != 13 {
			t.Errorf("restarted %t: the trim point is %v", restarted, c.trimPoint())
		}
	}
}

func TestAPatientStreamWaitsUntilTheSilentNodeIsRemovedOrAPeerHasTrimmed(t *testing.T) {
	for _, answer := range []files.Supply{files.NeverHad, files.TrimmedOut} {
		c, m := seeker(piece(1, 14, 15))
		m.Node(3).Down = true
		gone := func() bool {
			for minutes := range 6 {
				c.search(m, 1+host.Instant(minutes)*host.Instant(files.SourcePatience), func(partmap.NodeID) files.Supply { return answer })
			}
			_, gone := (&Stream{copy: c, from: 5, patient: true}).reach(0)
			return gone
		}
		if gone() != (answer == files.TrimmedOut) {
			t.Errorf("after the answer %v, gone is %t", answer, gone())
		}
		if m.Nodes = m.Nodes[:2]; !gone() {
			t.Error("the history is awaited from a node that has been removed")
		}
	}
}
