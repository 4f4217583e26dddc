package partition

import (
	"cmp"
	"slices"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/journal"
	"example.com/baton/internal/storage/record"
)

// findHistory gives a log that starts at its snapshot the unbroken stretch of records before that.
// A snapshot can be newer than the last checkpoint, so the end of the stretch may be only in the journal.
func (l *log) findHistory(pieces []history.Piece, entries []journal.Entry) {
	chain, end := l.newestChain(pieces)
	if end < l.last.Index {
		l.prepend(l.journaledAfter(end, entries))
	}
	if end == l.flushed {
		l.pieces = chain
	}
}

// newestChain returns the last unbroken stretch of the pieces that the log agrees with, and where it ends.
func (l *log) newestChain(all []history.Piece) (chain []history.Piece, end record.Index) {
	var valid []history.Piece
	for _, p := range all {
		if p.Last = l.agreeing(&p); p.Last >= p.First {
			valid = append(valid, p)
		}
	}
	slices.SortStableFunc(valid, func(a, b history.Piece) int { return cmp.Compare(a.First, b.First) })
	for _, p := range valid {
		if p.First > end+1 {
			chain = nil
		}
		if p.Last > end {
			chain, end = append(cutPieces(chain, p.First-1), p), p.Last
		}
	}
	return chain, end
}

// journaledAfter returns the journal's records after end that lead up to the log's last without a gap.
func (l *log) journaledAfter(end record.Index, entries []journal.Entry) (records []record.Record) {
	found := map[record.Index]record.Record{}
	for _, e := range entries {
		i, branch := e.First, e.Previous
		for r := range e.Run.All() {
			if r.Kind() == record.KindBranch {
				branch = r.Branch(i).ID
			}
			if end < i && i <= l.last.Index && branch == l.branchAt(i) {
				found[i] = r
			}
			i++
		}
	}
	for i := l.last.Index; found[i] != nil; i-- {
		records = append(records, found[i])
	}
	slices.Reverse(records)
	return records
}

// prepend gives an empty log the records that end at its last, for the next checkpoint to flush.
func (l *log) prepend(records []record.Record) {
	if len(records) == 0 {
		return
	}
	first, branches := records[0], slices.Clone(l.branches)
	l.base, l.baseTimeMs = record.Point{Index: l.last.Index - record.Index(len(records)), Seq: seqBefore(first)}, first.TimeMs()
	l.last, l.flushed = l.base, l.base.Index
	for _, r := range records {
		l.append(record.Record(keepable(record.Run(r))))
	}
	l.setBranches(branches) // it had them all already
}

func seqBefore(r record.Record) record.Seq {
	seq := r.Seq()
	if r.Kind() == record.KindChanges {
		var c record.Change
		for body := r.Body(); len(body) > 0; seq-- {
			body, _ = c.Cut(body) // the journal's checksum has vouched for it
		}
	}
	return seq
}
