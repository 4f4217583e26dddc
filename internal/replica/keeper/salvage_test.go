package keeper

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// The damage is in the snapshot, so the copy keeps nothing. Its files also have records that failovers have abandoned.
func TestTheSavedRecordsBeyondDamageAreSetAside(t *testing.T) {
	setAside := 0
	for seed := range uint64(40) {
		r := newRig(t, seed)
		r.keepsAll = true
		r.boot(false)
		r.work(300)
		r.runFor(1 << 30)
		owed := [2]modelLog{r.actives[0].owed, r.actives[1].owed}
		r.machine.PowerCut()
		disk := r.machine.Disk()
		snapshots := slices.DeleteFunc(disk.Files(), func(name string) bool { return !strings.HasPrefix(name, "snapshot") || strings.Contains(name, ".") })
		if len(snapshots) == 0 || snapshots[0] != history.SnapshotName(0) {
			r.close()
			continue
		}
		disk.Flip(snapshots[0], int64(len(disk.Clone().Read(snapshots[0])))/2)
		r.boot(true)
		found := map[record.Index][]byte{}
		for _, name := range slices.DeleteFunc(disk.Files(), func(name string) bool { return !history.IsTail(name) }) {
			check(history.ReadOrphan(r.keeper.disk, name, func(file *history.OrphanReader) {
				check(file.Visit(nil, func(i record.Index, rec record.Record) error {
					if found[i] != nil {
						t.Errorf("%s: record %d is there twice", r.name, i)
					}
					found[i] = bytes.Clone(rec)
					return nil
				}))
			}))
		}
		for i, e := range owed[0] {
			if !bytes.Equal(found[record.Index(i+1)], e.Record) {
				t.Fatalf("%s: record %d of %d, which the copy had acknowledged, is not set aside", r.name, i+1, len(owed[0]))
			}
		}
		setAside++
		r.close()
	}
	if setAside < 20 {
		t.Errorf("only %d runs had a snapshot to damage", setAside)
	}
}
