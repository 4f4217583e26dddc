package replication

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
)

const roundTrip = 10 * time.Millisecond

// timeFill fills b over a slow network, and returns how long that took until it was proposed with all its history.
func (p *pair) timeFill() time.Duration {
	p.world.Slow(p.a.Machine, p.b.Machine, roundTrip/2, 0)
	p.world.Slow(p.b.Machine, p.a.Machine, roundTrip/2, 0)
	p.epoch([]*node{p.a}, p.b.self.Node)
	began := p.world.Now()
	p.await("the fill", func() bool { return len(p.a.duties.Proposals) > 0 && !p.b.Copies.Get(0).LacksHistory() })
	return p.world.Now() - began
}

func TestPastEpochsCostAFillNothing(t *testing.T) {
	p := newPair(t, 1, 1<<30)
	p.write(p.a, 1)
	for range 500 {
		p.epoch([]*node{p.a})
		must(0, p.world.Run(10*time.Millisecond))
	}
	p.write(p.a, 1000) // which moves them to disk
	c := p.a.Copies.Get(0)
	pieces := 0
	for _, segment := range p.a.Keeper.Shelf.Segments() {
		pieces += len(c.ExtentsIn(nil, segment.Number))
	}
	if pieces == 0 || pieces > 30 {
		t.Errorf("the history is in %d pieces", pieces)
	}
	if took := p.timeFill(); took > 30*roundTrip {
		t.Errorf("the fill took %v", took)
	}
}

// Each of these epochs has a change, and so is a piece of its own.
func TestOlderHistoryTakesNoRoundTripForEachPiece(t *testing.T) {
	p := newPair(t, 1, 1<<30)
	for range 300 {
		p.epoch([]*node{p.a})
		must(0, p.world.Run(10*time.Millisecond))
		p.write(p.a, 1)
	}
	must(0, p.a.Keeper.Snapshot(p.a.Copies.Get(0)))
	if took := p.timeFill(); took > 30*roundTrip {
		t.Errorf("the fill took %v", took)
	}
}

// slowRefill returns a pair in which b has begun a refill that takes some hundred milliseconds.
func slowRefill(t *testing.T) *pair {
	p := newPair(t, 1, 1<<30)
	p.write(p.a, 50)
	must(0, p.a.Keeper.Snapshot(p.a.Copies.Get(0)))
	p.a.Machine.Disk().Latency = 50 * time.Millisecond
	p.epoch([]*node{p.a}, p.b.self.Node)
	p.await("the first block", func() bool { return strings.Contains(strings.Join(p.b.Machine.Disk().Files(), " "), "snapshot-") })
	return p
}

func TestARefillGoesOnInANewEpoch(t *testing.T) {
	p := slowRefill(t)
	p.epoch([]*node{p.a}, p.b.self.Node)
	p.await("the fill", func() bool { return len(p.a.duties.Proposals) > 0 })
	if log := p.b.logged.String(); strings.Contains(log, "fill failed") || strings.Count(log, "refilled") != 1 {
		t.Errorf("it began again:\n%s", log)
	}
}

func TestARefillBeginsAgainAfterAForcedRecovery(t *testing.T) {
	p := slowRefill(t)
	e := *p.m.Entries[0]
	e.Cause = partmap.ForcedRecovery
	p.change(partmap.Command{Changes: []partmap.Change{{Entry: e}}})
	p.await("the end of the refill", func() bool { return strings.Contains(p.b.logged.String(), "fill") })
	if log := p.b.logged.String(); strings.Contains(log, "refilled") {
		t.Errorf("a snapshot from before it was taken:\n%s", log)
	}
}

func TestOneCheckpointSparesTheRecordsThatAFillHasLeftToTheLink(t *testing.T) {
	p := newPair(t, 1, 1<<20)
	checkpoint := func() {
		for before := len(p.a.Keeper.Shelf.Segments()); len(p.a.Keeper.Shelf.Segments()) == before; {
			p.write(p.a, 1)
		}
		must(0, p.world.Run(10*time.Millisecond))
	}
	p.write(p.a, 10)
	c := p.a.Copies.Get(0)
	from := c.Marks().Last
	leftToLink := func() bool {
		s, err := c.ReadLog(p.m.Entries[0].Epoch, from)
		return err == nil && s.Empty()
	}
	if !leftToLink() {
		t.Fatal("the last record is not in memory")
	}
	checkpoint()
	if !leftToLink() {
		t.Error("after one checkpoint the copy would need another fill")
	}
	checkpoint()
	checkpoint()
	if leftToLink() {
		t.Error("the record is spared for ever")
	}
}
