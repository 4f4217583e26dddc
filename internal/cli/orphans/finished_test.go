package orphans

import (
	"errors"
	"slices"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Both partitions' marks are at record 10, and partition 1 is the home.
func TestAPromotionsTailLeavesOutThePartsThatTheClusterFinishes(t *testing.T) {
	var run record.Run
	for i, part := range []struct {
		key          string
		loan, commit record.Index
	}{{"late commit", 9, 11}, {"finished", 10, 10}, {"late loan", 11, 10}} {
		put, back := record.Change{Op: record.Put, Type: record.String, Key: []byte(part.key)}, record.Return{Attempt: record.Attempt{Home: 1}, Loan: part.loan, Commit: part.commit}
		r := record.Finish(back.Tie().Append(put.Append(record.Start(nil))), record.KindChanges, record.Seq(i+1), 1)
		r.MarkTie()
		run = append(run, r...)
	}
	o := &history.Orphan{Partitions: 2, Tail: true, Last: record.Point{Index: 14, Seq: 3}, Branches: record.FailoverLog{{ID: 1, Index: 1}}}
	o.NoteFinished(run, func(record.PartitionID) record.Index { return 10 })
	dir := t.TempDir()
	h, err := system.Open(dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	w := history.CreateOrphan(h.Disk(), blockfile.Owner{}, o)
	written := errors.Join(w.Records(12, run), w.Commit())
	files, err := Find([]string{dir}, true)
	if err := errors.Join(written, err); err != nil {
		t.Fatal(err)
	}
	var listed []string
	err = files[0].Changes(func(e *changes.Event) error {
		listed = append(listed, string(e.Changes[0].Key))
		return nil
	})
	if err != nil || !slices.Equal(listed, []string{"late commit", "late loan"}) {
		t.Errorf("it lists %q: %v", listed, err)
	}
}
