package partition

import (
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// findHistory gives a log that starts at its snapshot the records before that. A snapshot can be
// newer than the last checkpoint, so the last of them may be only in the journal.
func (c *Copy) findHistory(pieces []history.Piece, entries []frame.Entry) {
	l := &c.log
	chosen := l.ChoosePieces(pieces)
	var end record.Index
	if n := len(chosen); n > 0 {
		end = chosen[n-1].Last
	}
	if end < l.Last.Index {
		l.Prepend(l.JournaledAfter(end, entries))
	}
	c.files.LoadOlder(l, chosen)
}
