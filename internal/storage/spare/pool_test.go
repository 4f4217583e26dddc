package spare

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/testing/simhost"
)

const target = 40 * host.BlockBytes

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func fits(err error) bool {
	if !errors.Is(err, syscall.ENOSPC) {
		check(err)
	}
	return err == nil
}

// contents are those of a version of a file. Version 0 stands for no file.
func contents(version int) []byte {
	b := host.AlignedBuffer(9 * host.BlockBytes)
	for block := range min(version, 1) * (1 + version%9) {
		b = fmt.Appendf(b, "%-*s", host.BlockBytes, fmt.Sprintf("version %d, block %d", version, block))
	}
	return b
}

func readAll(f host.File) []byte {
	b := make([]byte, must(f.Size()))
	must(f.ReadAt(b, 0))
	return b
}

func read(disk host.Disk, name string) []byte {
	f, err := disk.Open(name, host.ReadOnly)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	defer must(f, err).Close()
	return readAll(f)
}

// model is a pool, and the versions that each of its files may have.
type model struct {
	*testing.T
	world    *simhost.World
	disk     *simhost.Disk
	pool     *Pool
	versions int
	possible [3][]int
	lodgings int
}

func nameOf(file int) string { return fmt.Sprint("snapshot-", file) }

// change replaces or removes a file, under a reader.
func (m *model) change(file int) {
	p, name, was := m.pool, nameOf(file), m.possible[file][0]
	if was != 0 {
		reader := must(p.Open(name, host.ReadOnly))
		p.host.Go(func() {
			p.host.Sleep(time.Duration(m.world.Rand().IntN(20)) * time.Millisecond)
			if !bytes.Equal(readAll(reader), contents(was)) {
				m.Errorf("%s changed under its reader", name)
			}
			check(reader.Close())
		})
	}
	version := 0
	if was == 0 || m.world.Rand().IntN(4) > 0 {
		m.versions++
		version = m.versions
	}
	m.possible[file] = []int{was, version}
	if version == 0 {
		check(p.Remove(name))
	} else if !m.write(name, contents(version)) {
		version = was
	}
	check(p.Sync())
	m.possible[file] = []int{version}
	if p.find(name) != nil {
		m.lodgings++
	}
}

func (m *model) write(name string, b []byte) bool {
	temp := name + ".tmp"
	f, whole := must(m.pool.Open(temp, host.Direct)), true
	for at := 0; at < len(b) && whole; at += 2 * host.BlockBytes {
		_, err := f.WriteAt(b[at:min(len(b), at+2*host.BlockBytes)], int64(at))
		whole = fits(err)
	}
	if whole {
		check(errors.Join(f.Sync(), m.pool.Rename(temp, name), f.Close()))
	} else {
		check(errors.Join(f.Close(), m.pool.Remove(temp)))
	}
	return whole
}

func (m *model) tend() {
	fits(m.pool.Hold(target, host.BlockBytes))
	fits(m.pool.MoveOut(0))
	check(m.pool.Wipe())
}

// verify requires that each file has a version that it may, and that the disk holds no byte of any other.
func (m *model) verify() {
	var live []byte
	for file, versions := range m.possible {
		got := read(m.pool, nameOf(file))
		i := slices.IndexFunc(versions, func(v int) bool { return bytes.Equal(got, contents(v)) })
		if i < 0 || slices.Contains(must(m.pool.List()), nameOf(file)) != (got != nil) {
			m.Fatalf("file %d begins %.30q, and should be one of %v", file, got, versions)
		}
		m.possible[file], live = versions[i:i+1], append(live, got...)
	}
	check(m.pool.Sync())
	check(m.pool.Wipe())
	for _, name := range m.disk.Files() {
		for block := range slices.Chunk(read(m.pool.Disk, name), host.BlockBytes) {
			if bytes.HasPrefix(block, []byte("version")) && !bytes.Contains(live, block[:40]) {
				m.Fatalf("%s still holds %.30q", name, block)
			}
		}
	}
}

func TestFilesSurviveCrashesAndLeaveNoTraceWhileRoomComesAndGoes(t *testing.T) {
	lodgings := 0
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			world := simhost.NewWorld(seed)
			defer world.Close()
			machine, dice := world.NewMachine("m"), world.Rand()
			m := &model{T: t, world: world, disk: machine.Disk(), possible: [3][]int{{0}, {0}, {0}}}
			for range 12 {
				h := machine.Boot()
				m.pool = must(Open(h))
				check(m.pool.Damage())
				check(blockfile.RemoveTemporaries(m.pool))
				m.verify()
				m.tend()
				repeat := func(step func()) {
					h.Go(func() {
						for ; ; h.Sleep(time.Duration(dice.IntN(5000)) * time.Microsecond) {
							step()
						}
					})
				}
				for file := range m.possible {
					repeat(func() { m.change(file) })
				}
				repeat(m.tend)
				repeat(func() { m.disk.Capacity = m.disk.Used() + []int64{-50, -50, 3, 20}[dice.IntN(4)]*host.BlockBytes })
				check(world.Run(time.Duration(dice.IntN(100_000)) * time.Microsecond))
				if dice.IntN(2) == 0 {
					h.Kill()
				} else {
					machine.PowerCut()
				}
			}
			lodgings += m.lodgings
		})
	}
	if lodgings < 1000 {
		t.Errorf("only %d files were lodged", lodgings)
	}
}

func fullDisk(t *testing.T) (*model, *simhost.Machine) {
	world := simhost.NewWorld(1)
	t.Cleanup(world.Close)
	machine := world.NewMachine("m")
	m := &model{T: t, world: world, disk: machine.Disk(), pool: must(Open(machine.Boot()))}
	for file := range 30 {
		m.write(nameOf(file), contents(8))
	}
	m.tend()
	m.disk.Capacity = 0
	return m, machine
}

func TestFilesFarLargerThanThePoolAreReplacedWithNoByteFreeAndThenMoveOut(t *testing.T) {
	m, _ := fullDisk(t)
	for i := range 90 {
		if !m.write(nameOf(i%30), contents(17+9*i)) {
			t.Fatalf("replacement %d found no room", i)
		}
		m.tend()
	}
	m.disk.Capacity = 1 << 30
	m.tend()
	m.tend()
	if m.pool.Lodges() || m.pool.Free() > 2*target || !bytes.Equal(read(m.pool.Disk, nameOf(29)), contents(17+9*89)) {
		t.Errorf("the pool has %d bytes free, and the folder holds %v", m.pool.Free(), m.disk.Files())
	}
}

func TestOneDamagedListCostsNothingAndTwoAreReported(t *testing.T) {
	for _, damaged := range [][]string{listNames[:1], listNames[1:], listNames[:]} {
		m, machine := fullDisk(t)
		m.write(nameOf(0), contents(1))
		machine.PowerCut()
		for _, name := range damaged {
			m.disk.Flip(name, 60)
		}
		p := must(Open(machine.Boot()))
		if lost := len(damaged) == 2; lost != (p.Damage() != nil) || lost == bytes.Equal(read(p, nameOf(0)), contents(1)) {
			t.Errorf("with %s damaged, the pool reports %v", strings.Join(damaged, " and "), p.Damage())
		}
	}
}

func TestAListKeepsNothingThatDamageHasPutInIt(t *testing.T) {
	m, machine := fullDisk(t)
	m.disk.Capacity = 1 << 30
	stray := bytes.Repeat([]byte("deleted!"), 1<<10)
	f := must(m.pool.Disk.Open(listNames[0], host.Buffered))
	must(f.WriteAt(stray, listBytes/2))
	check(errors.Join(f.Sync(), f.Close()))
	machine.PowerCut()
	if p := must(Open(machine.Boot())); bytes.Contains(read(p.Disk, listNames[0]), stray[:8]) {
		t.Error("the bytes are still there after a restart")
	}
}

// refusingDisk has no room to overwrite one file, as may be where the file system copies on write.
type refusingDisk struct {
	host.Disk
	name string
}

func (d refusingDisk) Open(name string, mode host.Mode) (host.File, error) {
	if name == d.name && !mode.Reading() {
		return nil, syscall.ENOSPC
	}
	return d.Disk.Open(name, mode)
}

func TestAFileThatCouldNotBeListedPassesForNoLaterOneAndLeavesNoTrace(t *testing.T) {
	name, temp := nameOf(0), nameOf(0)+".tmp"
	for then, c := range map[string]struct {
		do      func(*model)
		version int
		restart bool
	}{
		"replaced":               {func(m *model) { m.write(name, contents(2)) }, 2, false},
		"replaced and restarted": {func(m *model) { m.write(name, contents(2)) }, 2, true},
		"removed and restarted":  {func(m *model) { check(m.pool.Remove(name)) }, 0, true},
		"left alone":             {func(m *model) { check(m.pool.Distrust()) }, 8, false},
	} {
		for _, list := range listNames {
			t.Run(then+"/"+list, func(t *testing.T) {
				m, machine := fullDisk(t)
				p, disk := m.pool, m.pool.Disk
				p.Disk = refusingDisk{disk, list}
				f := must(p.Open(temp, host.Direct))
				must(f.WriteAt(contents(1), 0))
				if check(errors.Join(f.Sync(), f.Close())); fits(p.Rename(temp, name)) {
					t.Fatal("it was listed")
				}
				fits(p.Remove(temp)) // whose failure a writer ignores

				p.Disk, m.disk.Capacity = disk, 1<<30
				c.do(m)
				if check(p.Sync()); c.restart {
					machine.PowerCut()
					m.pool = must(Open(machine.Boot()))
				}
				m.possible = [3][]int{{c.version}, {8}, {8}}
				m.verify()
			})
		}
	}
}
