package node

import (
	"archive/zip"
	"io/fs"
	"testing"
	"time"

	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/testing/simhost"
)

func TestAFolderOfFormat2IsUpgradedOnAFullDiskThroughAPowerCutAtAnyPoint(t *testing.T) {
	archive := orPanic(zip.OpenReader("../../e2e/testdata/format-2.zip"))
	defer archive.Close()
	for run, ended := uint64(0), false; !ended; run++ {
		w, m := machineWith(t, run, simhost.Image{})
		disk := m.Boot().Disk()
		for _, name := range identityFiles {
			content := orPanic(fs.ReadFile(archive, "n0/"+name)) // without its trailing zeros
			file := orPanic(disk.Open(name, host.Buffered))
			orPanic(file.WriteAt(append(content, make([]byte, host.BlockBytes)...), 0))
			orPanic(0, file.Sync())
		}
		orPanic(0, disk.Sync())
		m.PowerCut()
		m.Disk().Capacity = 0
		h, began := m.Boot(), w.Events()
		var err error
		h.Go(func() { _, err = openFolder(h); ended = true })
		orPanic(0, w.RunUntil(func() bool { return ended || w.Events() >= began+run/8 }, time.Minute))
		if m.PowerCut(); err != nil {
			t.Fatal(err)
		}
		h = m.Boot()
		for _, name := range identityFiles {
			if file := readIdentityFile(h.Disk(), name); ended && (file.err != nil || file.stamp != blockfile.StampOf(format.Oldest)) {
				t.Errorf("%s has the stamp %v: %v", name, file.stamp, file.err)
			}
		}
		m.Disk().Capacity = 1 << 40
		if id, err := openFolder(h); id == nil || err != nil {
			t.Fatalf("run %d has lost the identity: %v", run, err)
		}
		w.Close()
	}
}
