package backup

import (
	"fmt"
	"slices"
	"testing"

	"example.com/baton/internal/storage/record"
)

// An earlier release's archiver went on without a gap when a recovery had given a database up.
func TestALogThatBeginsAnewReplacesItsSnapshot(t *testing.T) {
	b, err := Open(t.Context(), smallBackup(t), nil, 1, new(Progress))
	if err != nil {
		t.Fatal(err)
	}
	b.scratch = t.TempDir()
	branch := record.Branch{ID: record.NewBranchID(9, 2), Index: 1}
	log := piece{First: 1, Run: record.Run(branch.Record(1)), Branches: record.FailoverLog{branch}}
	for seq := record.Seq(1); seq <= 2; seq++ {
		put := record.Change{Op: record.Put, Type: record.String, Key: fmt.Append(nil, "new", seq)}
		log.Run = append(log.Run, record.Finish(put.Append(record.Start(nil)), record.KindChanges, seq, 1)...)
	}
	if err := b.apply([]piece{log}); err != nil {
		t.Fatal(err)
	}
	var keys []string
	_, err = b.keys(t.Context(), 0, func(block []byte) (err error) {
		for len(block) > 0 && err == nil {
			var c record.Change
			block, err = c.Cut(block)
			keys = append(keys, string(c.Key))
		}
		return err
	})
	if slices.Sort(keys); err != nil || fmt.Sprint(keys) != "[new1 new2]" {
		t.Errorf("it has %v: %v", keys, err)
	}
}
