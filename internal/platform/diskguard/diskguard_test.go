package diskguard

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/testing/simhost"
)

type rig struct {
	*Guard
	disk   *simhost.Disk
	world  *simhost.World
	failed error
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newRig has so many files of one block, named by number.
func newRig(t *testing.T, files int) *rig {
	r := &rig{world: simhost.NewWorld(1)}
	t.Cleanup(r.world.Close)
	m := r.world.NewMachine("m")
	r.disk, r.Guard = m.Disk(), New(m.Boot(), slog.New(slog.DiscardHandler), func(err error) { r.failed = err }, func() bool { return false })
	for i := range files {
		must(must(r.Disk().Open(fmt.Sprint(i), host.Buffered)).WriteAt([]byte("data"), 0))
	}
	r.Arm()
	return r
}

func (r *rig) read(file int, buf []byte) error {
	f, err := r.Disk().Open(fmt.Sprint(file), host.ReadOnly)
	if err == nil {
		_, err = f.ReadAt(buf, 0)
		err = errors.Join(err, f.Close())
	}
	return err
}

func TestAThousandHungReadsTakeUnderFourSecondsAndTouchNoBufferLater(t *testing.T) {
	for _, hang := range []func(*simhost.Disk, time.Duration){(*simhost.Disk).HangReads, (*simhost.Disk).Stall} {
		r, buf := newRig(t, 1000), []byte("mine")
		hang(r.disk, 10*time.Second)
		began := r.Now()
		for file := range 1000 {
			if err := r.read(file, buf); !errors.Is(err, ErrHung) {
				t.Fatalf("file %d: %v", file, err)
			}
		}
		took := r.Now().Sub(began)
		if r.Sleep(2 * Limit); took > 4*time.Second || string(buf) != "mine" || r.failed != nil {
			t.Errorf("it took %v, the buffer holds %q, and the node failed with %v", took, buf, r.failed)
		}
		if err := r.read(0, buf); err != nil || string(buf) != "data" {
			t.Errorf("once the disk is well: %q, %v", buf, err)
		}
	}
}

func TestASectorThatFailsSlowlyIsKnownToBeBadUntilItsFileIsReplaced(t *testing.T) {
	r, buf := newRig(t, 2), make([]byte, 4)
	r.disk.BreakSector("0", 0)
	r.disk.HangReads(10 * time.Second)
	if err := r.read(0, buf); !errors.Is(err, ErrHung) {
		t.Fatal(err)
	}
	r.Sleep(10 * time.Second)
	r.disk.HangReads(10 * time.Second)
	if err := r.read(0, buf); !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	r.disk.HangReads(0)
	if err := errors.Join(r.Disk().Rename("1", "0"), r.read(0, buf)); err != nil {
		t.Fatal(err)
	}
}

func TestAReadThatNeverEndsFailsTheNode(t *testing.T) {
	r := newRig(t, 1)
	r.disk.HangReads(time.Hour)
	_ = r.read(0, make([]byte, 4))
	if r.Sleep(Limit + time.Second); !errors.Is(r.failed, ErrHung) {
		t.Errorf("the node failed with %v", r.failed)
	}
}

func TestOnAFullDiskAnOverwriteWaitsAndGrowthFails(t *testing.T) {
	r := newRig(t, 1)
	r.disk.CopyOnWrite, r.disk.Capacity = true, r.disk.Used()
	r.world.After(time.Minute, func() { r.disk.Capacity = 1 << 20 })
	f := must(r.Disk().Open("0", host.Buffered))
	if _, err := f.WriteAt([]byte("longer"), 0); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("growing: %v", err)
	}
	r.disk.Truncate("0", 1)
	if _, err := f.WriteAt([]byte("over"), 0); err != nil || r.world.Now() < time.Minute {
		t.Errorf("overwriting: %v after %v", err, r.world.Now())
	}
}

// BenchmarkRead reads pieces of 64 KiB from the page cache, where the guard's cost shows most.
func BenchmarkRead(b *testing.B) {
	dir, buf := b.TempDir(), make([]byte, 64<<10)
	must(0, os.WriteFile(filepath.Join(dir, "f"), make([]byte, 64<<20), 0o600))
	h := must(system.Open(dir, nil))
	g := New(h, slog.Default(), func(error) {}, func() bool { return false })
	g.Arm()
	for name, disk := range map[string]host.Disk{"plain": h.Disk(), "guarded": g.Disk()} {
		b.Run(name, func(b *testing.B) {
			f := must(disk.Open("f", host.ReadOnly))
			defer f.Close()
			b.SetBytes(int64(len(buf)))
			for i := 0; b.Loop(); i++ {
				must(f.ReadAt(buf, int64(i%1024*len(buf))))
			}
		})
	}
}
