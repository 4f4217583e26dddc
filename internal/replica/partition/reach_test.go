package partition

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

func TestAStreamOutlivesTheLossOfRecordsBeforeItsPosition(t *testing.T) {
	all := []history.Piece{piece(1, 1, 10), piece(2, 11, 20)}
	c, m := seeker(all[0], all[1])
	late, early := &Stream{copy: c, from: 8, sought: true}, &Stream{copy: c, from: 2, sought: true}
	first, _ := late.reach(0)
	c.losePiece(&Extent{First: 1, Last: 10, Piece: &all[0]})
	c.askNext(m).Finish([]history.Piece{piece(3, 6, 10)}, files.TrimmedOut, m).Finish(nil, files.TrimmedOut, m)
	c.search(m, 1, func(partmap.NodeID) files.Supply { return files.TrimmedOut })
	if next, gone := late.reach(first); next != record.Index(6) || gone {
		t.Errorf("a stream at change 8, which was to start at record %d, goes on at %d, and is told that its history is gone: %t", first, next, gone)
	}
	if _, gone := early.reach(first); !gone {
		t.Error("a stream at change 2 is not told that its history is gone")
	}
}
