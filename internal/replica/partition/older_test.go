package partition

import (
	"fmt"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// piece holds one change in each record.
func piece(segment uint64, first, last record.Index) (p history.Piece) {
	p.Segment, p.First, p.Last, p.Seq, p.Branch = segment, first, last, record.Seq(first-1), 1
	return p
}

func spans(pieces []history.Piece) (s string) {
	for _, p := range pieces {
		s += fmt.Sprintf("%d:%d-%d ", p.Segment, p.First, p.Last)
	}
	return s
}

// seeker returns the active on node 1 of three, whose log has these pieces and nothing in memory.
func seeker(pieces ...history.Piece) (*Copy, *partmap.Map) {
	m := &partmap.Map{Nodes: []*partmap.Node{{ID: 1}, {ID: 2}, {ID: 3}}, Entries: []*partmap.Entry{{}}, Plan: [][]partmap.NodeID{{1, 2, 3}}}
	c := New(&Env{Self: partmap.Member{Node: 1}}, 0, 0)
	last := pieces[len(pieces)-1].Last
	c.files.Base = history.Base{Point: record.Point{Index: last, Seq: record.Seq(last)}, Branches: record.FailoverLog{{ID: 1, Index: 1}}}
	c.log.Reset(&c.files.Base)
	c.log.Pieces, c.lead = pieces, &lead{}
	return c, m
}

// search ticks, and answers the fetches that follow.
func (c *Copy) search(m *partmap.Map, now host.Instant, answer func(partmap.NodeID) files.Supply) {
	var d Duties
	c.tickHistory(&Tick{Map: m, Now: now}, &d)
	for _, f := range d.FetchOld {
		for f != nil {
			f = f.Finish(nil, answer(f.Source), m)
		}
	}
}

// The copy is fetching 8 to 13. Were it to trim 14 and 15 meanwhile, the older piece would lead up to a hole.
func TestOlderHistoryIsTakenOnlyIfItMeetsThePieces(t *testing.T) {
	for trimmed, want := range []string{"9:8-13 1:14-15 2:16-18 ", "2:16-18 ", ""} {
		c, m := seeker(piece(1, 14, 15), piece(2, 16, 18))
		f := c.askNext(m)
		c.Trim(uint64(trimmed), upkeep.Free)
		if f.Finish([]history.Piece{piece(9, 8, 13)}, files.Supplied, m); spans(c.log.Pieces) != want {
			t.Errorf("with %d segments trimmed, the pieces are %s, want %s", trimmed, spans(c.log.Pieces), want)
		}
	}
}

// The same, while 14 to 18 are still in memory: the log then reaches further back than its pieces.
func TestOlderHistoryDoesNotMeetRecordsThatAreOnlyInMemory(t *testing.T) {
	for name, test := range map[string]struct {
		written        []history.Piece
		trimmed, floor record.Index
	}{
		"nothing written":   {nil, 0, 7},
		"nothing trimmed":   {[]history.Piece{piece(1, 14, 15)}, 0, 7},
		"all trimmed":       {[]history.Piece{piece(1, 14, 15)}, 1, 13},
		"the first trimmed": {[]history.Piece{piece(1, 14, 15), piece(2, 16, 18)}, 1, 13},
	} {
		c, m := seeker(piece(0, 13, 13))
		c.log.Pieces = nil
		for seq := record.Seq(14); seq <= 18; seq++ {
			c.log.Append(record.Finish(record.Start(nil), record.KindChanges, seq, 0))
		}
		f := c.askNext(m)
		for _, p := range test.written {
			c.log.Pieces, c.log.Flushed = append(c.log.Pieces, p), p.Last
		}
		c.Trim(uint64(test.trimmed), upkeep.NeedSnapshot)
		if f.Finish([]history.Piece{piece(9, 8, 13)}, files.Supplied, m); c.log.Floor().Index != test.floor {
			t.Errorf("%s: the history starts after record %d, want %d", name, c.log.Floor().Index, test.floor)
		}
	}
}

func TestOnlyTheDamagedPieceIsFetchedAndARestartPrefersIt(t *testing.T) {
	all := []history.Piece{piece(1, 1, 10), piece(2, 11, 20), piece(3, 21, 30)}
	c, m := seeker(all[0], all[1], all[2])
	c.losePiece(&Extent{First: 15, Last: 20, Piece: &all[1]})
	f := c.askNext(m)
	if f.Last != 20 || f.Until != 10 || !c.Mending() {
		t.Fatalf("it fetches from %d back to %d", f.Last, f.Until)
	}
	fetched := []history.Piece{piece(4, 15, 20), piece(4, 8, 14)} // a peer's pieces end elsewhere
	const want = "1:1-7 4:8-14 4:15-20 3:21-30 "
	if next := f.Finish(fetched, files.Supplied, m); next != nil || c.Mending() || spans(c.log.Pieces) != want {
		t.Errorf("the pieces are %s, and it goes on with %+v", spans(c.log.Pieces), next)
	}
	if got := spans(c.log.ChoosePieces(append(all, fetched...))); got != want {
		t.Errorf("after a restart the pieces are %s", got)
	}
}

func TestHistoryIsGivenUpOnlyWhenNoCopyCanHaveIt(t *testing.T) {
	const soon, late = host.Instant(1), host.Instant(1 + files.SourcePatience)
	for name, test := range map[string]struct {
		answer files.Supply // of every node that is up
		down   bool         // node 3 is
		at     host.Instant
		gone   bool
	}{
		"all refuse":                       {files.NeverHad, false, soon, true},
		"they do not answer":               {files.Unanswered, false, soon, false},
		"they have not for long":           {files.Unanswered, false, late, true},
		"one is down":                      {files.NeverHad, true, soon, false},
		"one has been down for long":       {files.NeverHad, true, late, true},
		"one is down, and one had trimmed": {files.TrimmedOut, true, soon, true},
	} {
		c, m := seeker(piece(1, 14, 15))
		m.Node(3).Down = test.down
		for _, now := range []host.Instant{soon, soon, soon, test.at, test.at} {
			c.search(m, now, func(partmap.NodeID) files.Supply { return test.answer })
		}
		if _, gone := (&Stream{copy: c, from: 5}).reach(0); gone != test.gone {
			t.Errorf("%s: a stream is told that the history is gone: %t", name, gone)
		}
		if m.Node(3).Down = false; test.down {
			c.askNext(m).Finish([]history.Piece{piece(2, 1, 13)}, files.Supplied, m)
			if next, gone := (&Stream{copy: c, from: 5}).reach(0); next != 1 || gone {
				t.Errorf("%s: once the node is back, a stream starts at record %d", name, next)
			}
		}
	}
}

// Node 2 refuses, and then fetches the history from node 3, which fails and is removed.
func TestANodeThatRefusedIsAskedAgainBeforeHistoryIsGivenUp(t *testing.T) {
	c, m := seeker(piece(1, 14, 15))
	c.search(m, 1, func(id partmap.NodeID) files.Supply {
		return map[partmap.NodeID]files.Supply{2: files.NeverHad, 3: files.Unanswered}[id]
	})
	m.Nodes = m.Nodes[:2]
	var d Duties
	if c.tickHistory(&Tick{Map: m, Now: 2}, &d); len(d.Absences) > 0 || len(d.FetchOld) != 1 || d.FetchOld[0].Source != 2 {
		t.Errorf("it gives up %+v, and fetches %+v", d.Absences, d.FetchOld)
	}
}

// Were the donor released when the wait ends, it would remove its copy as soon as it came back.
func TestADonorThatIsDownIsStillWantedAfterItHasBeenWaitedFor(t *testing.T) {
	c, m := seeker(piece(1, 14, 15))
	m.Plan[0], m.Donors, m.Node(3).Down = m.Plan[0][:2], []partmap.Donor{{Node: 3}}, true
	refuse := func(partmap.NodeID) files.Supply { return files.NeverHad }
	for _, now := range []host.Instant{1, 1, 1 + host.Instant(files.SourcePatience), 1 + host.Instant(files.SourcePatience)} {
		c.search(m, now, refuse)
	}
	if c.lacksHistory() || !c.files.MayStillAsk(&c.log, c.upkeep().Sources(m)) {
		t.Errorf("it waits: %t; it would still ask: %t", c.lacksHistory(), c.files.MayStillAsk(&c.log, c.upkeep().Sources(m)))
	}
	m.Node(3).Down = false
	if c.search(m, 2+host.Instant(files.SourcePatience), refuse); c.files.MayStillAsk(&c.log, c.upkeep().Sources(m)) {
		t.Error("it would still ask, though the donor has refused")
	}
}

// A link can outrun the map, whose entry then names only nodes that have long left the partition.
func TestHistoryIsNotGivenUpByAMapOlderThanTheCopysEpoch(t *testing.T) {
	c, m := seeker(piece(1, 14, 15))
	c.seal = 5
	for _, epoch := range []record.Epoch{4, 4, 4, 5} {
		m.Entries[0].Epoch = epoch
		if c.search(m, 1, func(partmap.NodeID) files.Supply { return files.NeverHad }); c.lacksHistory() != (epoch < c.seal) {
			t.Fatalf("with a map of epoch %d, it waits for its history: %t", epoch, c.lacksHistory())
		}
	}
}
