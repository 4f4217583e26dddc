package partition

import (
	"testing"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// A copy that was refilled at record 13 is fetching 8 to 13. Meanwhile it writes 14 and 15 to a segment,
// and may trim that while they are still in memory. The older piece would then lead up to a hole.
func TestOlderHistoryIsTakenOnlyIfItMeetsThePieces(t *testing.T) {
	piece := func(first, last record.Index) (p history.Piece) {
		p.First, p.Last, p.Branch = first, last, 1
		return p
	}
	for name, c := range map[string]struct {
		pieces  []history.Piece
		flushed record.Index
		floor   record.Index
	}{
		"nothing written":   {nil, 13, 7},
		"nothing trimmed":   {[]history.Piece{piece(14, 15)}, 15, 7},
		"all trimmed":       {nil, 15, 13},
		"the first trimmed": {[]history.Piece{piece(16, 18)}, 18, 13},
	} {
		replica := New(&Env{}, 0, 0)
		replica.log = log{
			pieces: c.pieces, flushed: c.flushed, branches: record.FailoverLog{{ID: 1, Index: 1}},
			base: record.Point{Index: 13}, last: record.Point{Index: 18},
		}
		(&Intake{copy: replica}).AddOlder([]history.Piece{piece(8, 13)}, true)
		if got := replica.log.floor().Index; got != c.floor {
			t.Errorf("%s: the history starts after record %d, want %d", name, got, c.floor)
		}
	}
}
