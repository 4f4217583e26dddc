package keeper

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

func TestAFetchedSegmentSpansOneStepFromItsNewestRecord(t *testing.T) {
	k := Keeper{Config: Config{Env: &partition.Env{HistoryAge: upkeep.Age(8 * time.Second)}}}
	draft := func(timesMs ...int64) (d history.Draft) {
		var run record.Run
		for _, ms := range timesMs {
			run = append(run, record.Finish(record.Start(nil), record.KindChanges, 1, ms)...)
		}
		d.Add(run, 1)
		return d
	}
	for want, drafts := range map[int][]history.Draft{
		0: nil,
		1: {draft(5000, 6500), draft(4900)},
		2: {draft(5000, 5900), draft(4900), draft(4100, 4800)},
	} {
		if got := k.OneSegment(drafts); got != want {
			t.Errorf("%d drafts share a segment, want %d", got, want)
		}
	}
}

func TestThePiecesOfARemovedCopyAreDatedByTheirNeighbours(t *testing.T) {
	const nowMs = 100_000
	r := newRig(t, 1)
	defer r.close()
	r.boot(false)
	k := r.keeper
	k.Env.HistoryAge, k.NowMs = upkeep.Age(8*time.Second), func() int64 { return nowMs }
	r.actives[0].writeSaved(k, 1)
	tick := partition.Tick{Now: k.Host.Now(), NowMs: nowMs, Map: (&partmap.Map{Settings: k.Env.Settings}).Blank(), Doubted: func(partmap.NodeID) bool { return false }}
	for p := range record.PartitionID(3) {
		k.Copies.Get(p).Tick(&tick, new(partition.Duties))
	}
	held, removed := history.Oldest{Partition: 0, TimeMs: nowMs - 2000}, history.Oldest{Partition: 2, TimeMs: nowMs - 60_000}
	for name, test := range map[string]struct {
		history.Segment
		age    time.Duration
		wanted bool
	}{
		"under the limit":      {history.Segment{Oldest: []history.Oldest{held, removed}, Span: time.Second}, 2500 * time.Millisecond, true},
		"under a longer limit": {history.Segment{Oldest: []history.Oldest{held, removed}, Span: time.Hour}, time.Minute, true},
		"before any limit":     {history.Segment{Oldest: []history.Oldest{held, removed}}, time.Minute, true},
		"with no neighbour":    {history.Segment{Oldest: []history.Oldest{removed}}, time.Minute, false},
	} {
		if age, wanted := k.ageOf(&test.Segment); age != test.age || wanted != test.wanted {
			t.Errorf("%s: the age is %v and wanted is %t, not %v and %t", name, age, wanted, test.age, test.wanted)
		}
	}
}
