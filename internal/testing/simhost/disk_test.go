package simhost

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
)

// blocks returns one block for each letter, filled with it.
func blocks(letters string) (p []byte) {
	for _, c := range []byte(letters) {
		p = append(p, bytes.Repeat([]byte{c}, host.BlockBytes)...)
	}
	return p
}

func open(m *Machine, name string) host.File {
	return must(m.Process().Disk().Open(name, host.Buffered))
}

func contents(m *Machine, name string) []byte {
	return must(io.ReadAll(io.NewSectionReader(open(m, name), 0, 1<<20)))
}

// letters undoes blocks, with a dot for zeros.
func letters(m *Machine, name string) string {
	var s []byte
	for b := range slices.Chunk(contents(m, name), host.BlockBytes) {
		if bytes.Count(b, b[:1]) != host.BlockBytes {
			return "torn within a block"
		}
		s = append(s, max(b[0], '.'))
	}
	return string(s)
}

// withFile returns a machine with a safe file f that holds the blocks "aa".
func withFile(t *testing.T, seed uint64) (*Machine, host.File) {
	m := newWorld(t, seed).NewMachine("m")
	m.Boot()
	f := open(m, "f")
	must(f.WriteAt(blocks("aa"), 0))
	want(t, errors.Join(f.Sync(), m.Process().Disk().Sync()), nil)
	return m, f
}

// wantOutcomes requires that the seeds, between them, give exactly these results.
func wantOutcomes(t *testing.T, outcomes string, run func(m *Machine, f host.File) string) {
	t.Helper()
	seen := map[string]bool{}
	for seed := range uint64(400) {
		seen[run(withFile(t, seed))] = true
	}
	if got := strings.Join(slices.Sorted(maps.Keys(seen)), " "); got != outcomes {
		t.Errorf("got %s, want %s", got, outcomes)
	}
}

func cyclePower(m *Machine) *Machine {
	m.PowerCut()
	m.Boot()
	return m
}

func TestPowerCutTearsUnsyncedWrites(t *testing.T) {
	wantOutcomes(t, "aa aa. aab ab ab. abb", func(m *Machine, f host.File) string {
		must(f.WriteAt(blocks("bb"), host.BlockBytes))
		return letters(cyclePower(m), "f")
	})
}

func TestKillKeepsThePageCacheButDoesNotSyncIt(t *testing.T) {
	wantOutcomes(t, "ba,aa ba,ba", func(m *Machine, f host.File) string {
		must(f.WriteAt(blocks("b"), 0))
		m.Process().Kill()
		m.Boot()
		return letters(m, "f") + "," + letters(cyclePower(m), "f")
	})
}

func TestKillCanInterruptAWrite(t *testing.T) {
	wantOutcomes(t, "aa ba bb", func(m *Machine, f host.File) string {
		m.Process().Go(func() { must(f.WriteAt(blocks("bb"), 0)) })
		want(t, m.world.Run(45*time.Microsecond), nil)
		m.Process().Kill()
		m.Boot()
		return letters(m, "f")
	})
}

func TestSyncCoversOnlyEarlierWrites(t *testing.T) {
	wantOutcomes(t, "ba bc", func(m *Machine, f host.File) string {
		must(f.WriteAt(blocks("b"), 0))
		m.Process().Go(func() { must(f.WriteAt(blocks("c"), host.BlockBytes)) })
		want(t, f.Sync(), nil)
		return letters(cyclePower(m), "f")
	})
}

func TestRetryingAFailedSyncSavesNothing(t *testing.T) {
	wantOutcomes(t, "ba,aa ba,ba", func(m *Machine, f host.File) string {
		must(f.WriteAt(blocks("b"), 0))
		m.Disk().FailSyncs = 1
		want(t, f.Sync(), syscall.EIO)
		want(t, f.Sync(), nil)
		return letters(m, "f") + "," + letters(cyclePower(m), "f")
	})
}

func TestFailedWriteStopsPartWay(t *testing.T) {
	wantOutcomes(t, "aa ba", func(m *Machine, f host.File) string {
		m.Disk().FailWrites = 1
		want(t, errOf(f.WriteAt(blocks("bb"), 0)), syscall.EIO)
		return letters(m, "f")
	})
}

func TestUnsyncedRenameIsAtomicButMayBeLost(t *testing.T) {
	wantOutcomes(t, "[f,new]aa [f]aa [f]b", func(m *Machine, _ host.File) string {
		f := open(m, "new")
		must(f.WriteAt(blocks("b"), 0))
		want(t, errors.Join(f.Sync(), m.Process().Disk().Rename("new", "f")), nil)
		return fmt.Sprintf("[%s]%s", strings.Join(cyclePower(m).Disk().Files(), ","), letters(m, "f"))
	})
}

func TestFullDisk(t *testing.T) {
	m, f := withFile(t, 1)
	m.Disk().Capacity = 4 * host.BlockBytes
	g := open(m, "g")
	want(t, g.Allocate(3*host.BlockBytes), syscall.ENOSPC)
	want(t, g.Allocate(host.BlockBytes), nil)
	want(t, errOf(f.WriteAt(blocks("bbbb"), 0)), syscall.ENOSPC)
	want(t, errOf(g.WriteAt(blocks("c"), 0)), nil)
	if got := letters(m, "g") + letters(m, "f"); got != "cbbb" {
		t.Errorf("the files hold %s", got)
	}
	m.Process().Kill()
	d := m.Boot().Disk()
	f = open(m, "f")
	want(t, d.Remove("f"), nil)
	whileOpen := m.Disk().Used()
	if f.Close(); whileOpen != 4*host.BlockBytes || m.Disk().Used() != host.BlockBytes {
		t.Errorf("%d bytes used while a removed file was open, and %d after", whileOpen, m.Disk().Used())
	}
}

func TestStall(t *testing.T) {
	m, f := withFile(t, 1)
	m.Disk().Stall(time.Hour)
	m.world.After(time.Minute, func() { m.Disk().Stall(0) })
	if want(t, f.Sync(), nil); m.world.Now().Round(time.Second) != time.Minute {
		t.Errorf("the sync ended at %v", m.world.Now())
	}
}

func TestDamageLastsAndSparesImages(t *testing.T) {
	m, _ := withFile(t, 1)
	d := m.Disk()
	image := d.Clone()
	at := d.FlipBit("f")
	if got := contents(cyclePower(m), "f"); bits.OnesCount8(got[at]^'a') != 1 || bytes.Count(got, []byte("a")) != len(got)-1 {
		t.Errorf("byte %d is %q", at, got[at])
	}
	if d.Lose("f"); len(cyclePower(m).Disk().Files()) > 0 {
		t.Error("a lost file came back")
	}
	m.Process().Kill()
	d.Restore(image)
	if got := letters(cyclePower(m), "f"); got != "aa" {
		t.Errorf("restored %s", got)
	}
	m.PowerCut()
	if d.Wipe(); len(d.Files()) > 0 || d.Used() > 0 {
		t.Error("a wiped disk is not empty")
	}
}
