package scrub

import (
	"io"
	"log/slog"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/testing/simhost"
)

const fileBytes = 10 * BytesPerSecond

// oneFile is a folder whose one file takes 10 s to read at the usual pace.
type oneFile struct{}

func (oneFile) Mending() bool { return false }

func (oneFile) Scrub(p *Pass) {
	f, err := p.Disk.Open("f", host.ReadOnly)
	if err == nil {
		_, err = io.Copy(io.Discard, io.NewSectionReader(f, 0, fileBytes))
	}
	p.Checked("f", blockfile.ReadError("f", err))
}

func start(t *testing.T) (*Scrubber, *simhost.Process, *simhost.Disk) {
	w := simhost.NewWorld(1)
	t.Cleanup(w.Close)
	m := w.NewMachine("m")
	h := m.Boot()
	f, err := h.Disk().Open("f", host.Buffered)
	if err != nil || f.Allocate(fileBytes) != nil {
		t.Fatal("cannot make the file")
	}
	s := New(h, slog.New(slog.DiscardHandler))
	s.Add(oneFile{})
	h.Go(func() { s.Run(DefaultRest) })
	return s, h, m.Disk()
}

func TestPassesKeepTheirPaceAndRest(t *testing.T) {
	s, h, _ := start(t)
	for _, step := range []struct {
		wait   time.Duration
		tenths int64 // of the file, read by then
	}{{59 * time.Second, 0}, {6500 * time.Millisecond, 5}, {74 * time.Second, 10}, {6 * time.Second, 15}} {
		h.Sleep(step.wait)
		if _, _, bytes := s.Counts(); bytes/BytesPerSecond != step.tenths {
			t.Fatalf("%d bytes were read, want %d tenths of the file", bytes, step.tenths)
		}
	}
}

func TestAHurriedPassBeginsAfterItIsAskedFor(t *testing.T) {
	s, h, disk := start(t)
	h.Sleep(DefaultRest + time.Second)
	disk.Lose("f") // which the running pass has open
	for _, stale := range []uint64{0, 1 << 60} {
		pass, result := s.Hurry(stale)
		if result != nil {
			t.Fatalf("an earlier pass was taken for the answer: %+v", result)
		}
		h.Sleep(2 * time.Second)
		if _, result = s.Hurry(pass); result == nil || len(result.Damaged) != 1 {
			t.Fatalf("got %+v", result)
		}
	}
	if damaged, _, _ := s.Counts(); damaged != 1 {
		t.Errorf("one damaged file was counted %d times", damaged)
	}
}
