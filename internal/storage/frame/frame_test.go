package frame

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"example.com/baton/internal/storage/record"
)

type bell struct{ rung int }

func (b *bell) Post() { b.rung++ }

func entry(p record.PartitionID, i record.Index, size int) *Entry {
	r := record.Finish(append(record.Start(nil), make([]byte, size)...), record.KindChanges, 0, 0)
	return &Entry{Partition: p, Epoch: 1, Generation: 2, First: i, Previous: 3, Saved: 4, Run: record.Run(r)}
}

// Lanes publish in any order, routes change, and some records are large.
func TestEachQueueGetsAPartitionsEntriesInOrder(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	journal, left, right := NewQueue(new(bell)), NewQueue(new(bell)), NewQueue(new(bell))
	routes := []Route{{journal}, {journal, left}, {journal, left, right}}
	lanes := []*Lane{NewLane(nil), NewLane(nil), NewLane(nil)}
	var last [4]*Frame
	var written [4]record.Index
	sent := map[*Queue]int{}
	for range 20_000 {
		p, route := record.PartitionID(dice.IntN(len(last))), routes[dice.IntN(len(routes))]
		written[p]++
		last[p], _ = lanes[dice.IntN(len(lanes))].Append(entry(p, written[p], dice.IntN(1<<dice.IntN(17))), route, last[p])
		for _, q := range route {
			sent[q]++
		}
		if dice.IntN(8) == 0 {
			lanes[dice.IntN(len(lanes))].EndRound()
		}
	}
	for _, l := range lanes {
		l.EndRound()
	}
	for q, count := range sent {
		var seen [4]record.Index
		for _, d := range q.Take(nil) {
			head, tail := d.Bytes()
			for b := append(bytes.Clone(head), tail...); len(b) > 0; count-- {
				var e Entry
				var err error
				if b, err = e.Cut(b); err != nil || e.First <= seen[e.Partition] {
					t.Fatalf("entry %d of partition %d follows %d: %v", e.First, e.Partition, seen[e.Partition], err)
				}
				seen[e.Partition] = e.First
			}
		}
		if count != 0 {
			t.Errorf("%d entries did not come", count)
		}
	}
}

func TestAFrameIsCompleteOnlyIfNoDestinationDropsIt(t *testing.T) {
	for _, closed := range []string{"never", "before it is published", "after"} {
		journal, link, lane, waiter := NewQueue(new(bell)), NewQueue(new(bell)), NewLane(nil), new(bell)
		if closed == "before it is published" {
			link.Close()
		}
		f, wake := lane.Append(entry(0, 1, 1), Route{journal, link}, nil)
		f.Await(waiter)
		if wake.Post(); closed == "after" {
			link.Close()
		}
		for _, d := range link.Take(nil) {
			d.Synced()
		}
		if p := f.Progress(); p.Settled() || p.Journalled() || waiter.rung > 0 {
			t.Errorf("closed %s: it does not wait for the journal", closed)
		}
		journal.Take(nil)[0].Synced()
		if p := f.Progress(); !p.Settled() || waiter.rung != 1 || f.Await(waiter) || p.Complete() != (closed == "never") || p.Reached(link) != p.Complete() {
			t.Errorf("closed %s: state %b, and woken %d times", closed, p.state, waiter.rung)
		}
	}
}

func FuzzEntry(f *testing.F) {
	e := entry(7, 3, 5)
	f.Add(append(e.AppendHeader(nil), e.Run...))
	f.Fuzz(func(t *testing.T, b []byte) {
		var e Entry
		if rest, err := e.Cut(b); err == nil && !bytes.Equal(append(append(e.AppendHeader(nil), e.Run...), rest...), b) {
			t.Errorf("%x came back as %+v", b, e)
		}
	})
}
