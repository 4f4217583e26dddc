package history

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"reflect"
	"testing"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/simhost"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var owner = blockfile.Owner{Cluster: 9, Node: 1}

func boot(t testing.TB) *simhost.Process {
	w := simhost.NewWorld(1)
	t.Cleanup(w.Close)
	return w.NewMachine("m").Boot()
}

func overwrite(disk host.Disk, name string, offset int64, b []byte) {
	f := must(disk.Open(name, host.Buffered))
	defer f.Close()
	must(f.WriteAt(b, offset))
}

func change(seq record.Seq) record.Run {
	return record.Run(record.Finish(append(record.Start(nil), byte(seq)), record.KindChanges, seq, int64(seq)))
}

// shelve writes a segment in which each of two partitions has records 1 to 3.
func shelve(disk host.Disk) (*Shelf, Segment, []Piece) {
	shelf, _, _ := OpenShelf(disk, owner)
	drafts := make([]Draft, 2)
	for p := range drafts {
		drafts[p].Partition, drafts[p].First = record.PartitionID(p), 1
		for i := range record.Index(3) {
			drafts[p].Add(change(record.Seq(10*p)+record.Seq(i+1)), i+1)
		}
	}
	segment, pieces, err := shelf.Write(drafts)
	shelf.Add(must(segment, err))
	return shelf, segment, pieces
}

func TestShelfFindsItsPiecesAgain(t *testing.T) {
	disk := boot(t).Disk()
	first, segment, pieces := shelve(disk)
	overwrite(disk, "history-1", 0, []byte("somebody's notes"))
	shelf, inventory, err := OpenShelf(disk, owner)
	if err != nil || !reflect.DeepEqual(inventory, Inventory{Pieces: pieces}) || shelf.Bytes() != first.Bytes() {
		t.Fatalf("got %+v, %v", inventory, err)
	}
	cut := pieces[1]
	cut.Last = 2
	if got := must(cut.Read(disk, 2, nil)); !bytes.Equal(got, change(12)) {
		t.Errorf("record 2 of a cut piece is %x", got)
	}
	if _, later, _ := shelve(disk); later.Number <= segment.Number {
		t.Errorf("segment %d follows %d", later.Number, segment.Number)
	}
	must(0, shelf.Remove(segment))
	if _, err := cut.Read(disk, 1, nil); !errors.Is(err, fs.ErrNotExist) || shelf.Bytes() != 0 {
		t.Errorf("after a trim: %v, with %d bytes shelved", err, shelf.Bytes())
	}
}

func TestOpenSnapshotOutlivesItsReplacement(t *testing.T) {
	h := boot(t)
	install := func(base Base, block string) {
		w := CreateSnapshot(h, owner, 7, &base)
		w.Block([]byte(block))
		must(0, errors.Join(w.Finish(), w.Install()))
	}
	base := Base{Generation: 2, Point: record.Point{Index: 5, Seq: 4}, Branches: record.FailoverLog{{ID: 1, Index: 1}}, Consumers: []record.Consumer{{Name: "\xff"}}}
	install(base, "old")
	s := must(OpenSnapshot(h.Disk(), owner, 7))
	defer s.Close()
	install(Base{}, "new")
	if block := must(s.Next()); string(block) != "old" || !reflect.DeepEqual(s.Base, base) {
		t.Errorf("got %q and %+v", block, s.Base)
	}
	if _, err := s.Next(); !errors.Is(err, io.EOF) {
		t.Errorf("at the end: %v", err)
	}
}

// Whatever is written over a segment, a reader gets the true records or ErrCorrupt.
func FuzzSegment(f *testing.F) {
	for offset := uint8(0); offset < 250; offset += 7 {
		f.Add(offset, []byte("junk"))
	}
	f.Fuzz(func(t *testing.T, offset uint8, damage []byte) {
		disk := boot(t).Disk()
		_, segment, _ := shelve(disk)
		overwrite(disk, segmentName(segment.Number), int64(offset), damage)
		_, inventory, err := OpenShelf(disk, owner)
		if err != nil || len(inventory.Pieces)+2*len(inventory.Corrupt) != 2 {
			t.Fatalf("got %+v, %v", inventory, err)
		}
		for _, p := range inventory.Pieces {
			if run, err := p.Read(disk, 3, nil); !errors.Is(err, blockfile.ErrCorrupt) && !bytes.Equal(run, change(record.Seq(10*p.Partition+3))) {
				t.Errorf("got %x, %v", run, err)
			}
		}
	})
}

func FuzzSnapshotBase(f *testing.F) {
	f.Add([]byte("\xa1\x67Damaged\xf5"))
	f.Add([]byte("\xa1\x68Branches\x9a\x00\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, base []byte) {
		if len(base) == 0 {
			return
		}
		disk := boot(t).Disk()
		w := blockfile.Create(disk, "f", SnapshotLabel(owner, 0))
		w.Block(base)
		must(0, w.Commit(SnapshotName(0), 0))
		if _, err := OpenSnapshot(disk, owner, 0); err != nil && !errors.Is(err, blockfile.ErrCorrupt) {
			t.Error(err)
		}
	})
}

func TestVisitKeepsSegmentsOpenUntilItEnds(t *testing.T) {
	disk := boot(t).Disk()
	shelf, segment, pieces := shelve(disk)
	_, _, later := shelve(disk)
	visit := &Visit{Disk: disk}
	for _, p := range []Piece{later[0], pieces[0], later[0]} {
		must(p.Read(visit, 1, nil))
	}
	if err := shelf.Remove(segment); err != nil {
		t.Fatal(err)
	}
	if run, err := pieces[1].Read(visit, 3, nil); err != nil || !bytes.Equal(run, change(13)) {
		t.Fatalf("read %x, %v from the open segment", run, err)
	}
	visit.End()
	if _, err := pieces[1].Read(visit, 3, nil); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("a trimmed segment gave %v", err)
	}
}
