package files

import (
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// AppendDrafts appends a partition's records that are in no segment yet, up to one, for a checkpoint.
func (f *Files) AppendDrafts(l *log.Log, drafts []history.Draft, p record.PartitionID, through record.Index) []history.Draft {
	start := len(drafts)
	for next := l.Flushed + 1; next <= through; {
		e := l.Peek(next, min(max(l.BranchEnd(next), l.Saved), through), record.MaxBytes) // see Agreeing
		if n := len(drafts) - 1; n < start || drafts[n].Branch != e.Branch || int(drafts[n].Bytes)+len(e.Run) > history.PieceBytes {
			before, _ := l.At(next - 1)
			var d history.Draft
			d.Partition, d.Generation, d.First, d.Seq = p, f.Base.Generation, next, before.Seq
			d.Branch, d.Previous, d.Saved = e.Branch, l.BranchAt(next-1), l.Saved
			drafts = append(drafts, d)
		}
		drafts[len(drafts)-1].Add(e.Run, e.Last)
		next = e.Last + 1
	}
	return drafts
}

// TakePieces gives the log what those drafts have become, in a durable segment. cuts is what its Cuts were then.
func (f *Files) TakePieces(l *log.Log, pieces []history.Piece, cuts uint32) {
	for _, p := range pieces {
		if l.Cuts != cuts { // keep what came before the cut
			if p.Generation != f.Base.Generation || p.First != l.Flushed+1 {
				break
			}
			p.Last = l.Agreeing(&p)
		}
		if p.Last >= p.First {
			l.Pieces, l.Flushed = append(l.Pieces, p), p.Last
		}
	}
}

// ExtentsIn appends the records that the copy counts on a segment for, a piece at a time.
func (f *Files) ExtentsIn(l *log.Log, extents []log.Extent, segment uint64) []log.Extent {
	for _, pieces := range [][]history.Piece{f.older.detached, l.Pieces} {
		for i := range pieces {
			if p := &pieces[i]; p.Segment == segment {
				extents = append(extents, log.Extent{First: p.First, Last: p.Last, Branch: p.Branch, Piece: new(*p)})
			}
		}
	}
	return extents
}
