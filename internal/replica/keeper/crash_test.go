package keeper

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/testing/simhost"
)

type nobody struct{}

func (nobody) Post() {}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// rig is a node with two copies that follow model actives, while its keeper does all its jobs at random.
type rig struct {
	*testing.T
	name    string
	world   *simhost.World
	machine *simhost.Machine
	arena   *store.Arena
	actives [2]*actives
	keeper  *Keeper
	logged  bytes.Buffer
	busy    int // threads
	// keepsAll leaves out trims and refills, the two things that may cost a copy history.
	keepsAll bool
	later    bool                      // open leaves the copies to Load
	wrap     func(host.Host) host.Host // may be nil
}

func newRig(t *testing.T, seed uint64) *rig {
	r := &rig{T: t, name: fmt.Sprint("seed ", seed), world: simhost.NewWorld(seed), arena: store.NewArena()}
	r.machine = r.world.NewMachine("m")
	for p := range r.actives {
		r.actives[p] = &actives{dice: rand.New(rand.NewPCG(seed, uint64(p))), id: record.PartitionID(p)}
		r.actives[p].openEpoch()
	}
	return r
}

func (r *rig) close() {
	r.world.Close()
	r.arena.Close()
}

func (r *rig) open() (err error) {
	h, log := host.Host(r.machine.Boot()), slog.New(slog.NewTextHandler(&r.logged, nil))
	if r.wrap != nil {
		h = r.wrap(h)
	}
	env := &partition.Env{
		Self: partmap.Member{Node: 1, Boot: 1}, Settings: partmap.Settings{Partitions: len(r.actives), MinCopies: 1},
		FailureTimeout: time.Hour, Arena: r.arena, Log: log, Attention: nobody{},
	}
	check(blockfile.RemoveTemporaries(h.Disk()))
	r.keeper, err = Open(Config{Host: h, Env: env, Scheduler: scheduler.New(h, 1, scheduler.NoClients), JournalBytes: 512 << 10, Threads: 2, LoadLater: r.later, Fail: check, Log: log})
	return err
}

// boot loads the copies, and requires that each holds all that it acknowledged unless it is known to be damaged.
func (r *rig) boot(mayBeDamaged bool) {
	r.logged.Reset()
	if err := r.open(); err != nil {
		r.Fatalf("%s: %v", r.name, err)
	}
	k, damaged := r.keeper, strings.Contains(r.logged.String(), "damaged")
	if damaged && !mayBeDamaged {
		r.Fatalf("%s: a crash was taken for damage: %s", r.name, &r.logged)
	}
	k.Host.Go(func() { check(k.Journal.Run(func(time.Duration) {})) })
	for p, a := range r.actives {
		c, owed := k.Copies.Get(record.PartitionID(p)), a.owed
		branches := c.FailoverLog()
		at := a.connect(k)
		if n := record.Index(len(owed)); !mayBeDamaged && n > at.Saved && (at.Index < n || branches.At(n) != owed[n-1].branch) {
			r.Fatalf("%s: partition %d acknowledged record %d of branch %v, but has %d of %v", r.name, p, n, owed[n-1].branch, at.Index, branches)
		}
		if int(at.Saved) > a.saved {
			r.Fatalf("%s: partition %d takes %d records for saved, but only %d are", r.name, p, at.Saved, a.saved)
		}
	}
}

// work starts a thread for replication, one for checkpoints and one for snapshots and trims.
func (r *rig) work(steps int) {
	k, dice := r.keeper, r.world.Rand()
	r.busy = 3
	repeat := func(pause time.Duration, done func() bool, step func()) {
		k.Host.Go(func() {
			for ; !done(); k.Host.Sleep(time.Duration(dice.Int64N(int64(pause)))) {
				step()
			}
			r.busy--
		})
	}
	idle := func() bool { return steps < 0 }
	repeat(200*time.Microsecond, func() bool { steps--; return idle() }, func() { r.actives[dice.IntN(2)].step(k, r.keepsAll) })
	repeat(4*time.Millisecond, idle, func() { check(k.checkpoint()) })
	repeat(6*time.Millisecond, idle, func() {
		if segments := k.Shelf.Segments(); len(segments) > 2 && !r.keepsAll {
			k.remove(segments[0], SetBudget, upkeep.Unread)
		} else {
			k.trySnapshot(k.Copies.Get(record.PartitionID(dice.IntN(2))))
		}
	})
}

// runFor runs until the work ends or some events have passed, and reports whether it ended.
func (r *rig) runFor(events uint64) (ended bool) {
	last := r.world.Events() + events
	if err := r.world.RunUntil(func() bool { return r.busy == 0 || r.world.Events() >= last }, time.Minute); err != nil {
		r.Fatalf("%s: %v", r.name, err)
	}
	return r.busy == 0
}

// verify brings each copy level, makes it the active, and compares its history and keys with the model.
// It returns where each one's history begins.
func (r *rig) verify() (oldest [2]record.Index) {
	k := r.keeper
	m := (&partmap.Map{Settings: k.Env.Settings}).Blank()
	k.Host.Sleep(timing.Outwait(partition.MaxLease))
	check(k.checkpoint())
	for p, a := range r.actives {
		c := k.Copies.Get(record.PartitionID(p))
		for a.sent < len(a.log) {
			a.send(len(a.log))
		}
		m.Entries[p] = &partmap.Entry{Epoch: a.epoch() + 1, Active: k.Env.Self, Set: []partmap.Member{k.Env.Self}}
		c.SetEntry(m.Entries[p], nil, k.Host.Now())
		c.Tick(&partition.Tick{Now: k.Host.Now(), NowMs: 1, Map: m, Full: func(partmap.NodeID) admit.Shortage { return 0 }}, new(partition.Duties))
		k.Host.Sleep(20 * time.Millisecond)
		check(k.checkpoint())
		k.Host.Sleep(20 * time.Millisecond)
		for before := record.Index(len(a.log) + 1); ; {
			s, _ := c.ReadOlder(before-1, c.FailoverLog().At(before-1))
			if check(s.Load(k.disk, nil)); s.Empty() {
				oldest[p] = before
				break
			}
			before = s.First
			if want := a.log[:before-1].last().Seq; s.Seq != want {
				r.Fatalf("%s: record %d of partition %d follows sequence %d, want %d", r.name, before, p, s.Seq, want)
			}
			for got := range s.Run.All() {
				if s.First++; !bytes.Equal(got, a.log[s.First-2].Record) {
					r.Fatalf("%s: record %d of partition %d differs", r.name, s.First-1, p)
				}
			}
		}
		if got, want := r.keys(c), keysAfter(a.log.changes()); !maps.Equal(got, want) {
			r.Fatalf("%s: the keys of partition %d differ", r.name, p)
		}
	}
	return oldest
}

func (r *rig) keys(c *partition.Copy) map[string]string {
	check(r.keeper.Snapshot(c))
	s := must(history.OpenSnapshot(r.keeper.disk, r.keeper.Env.Owner(), c.ID()))
	defer s.Close()
	var changes []byte
	for block, err := s.Next(); !errors.Is(err, io.EOF); block, err = s.Next() {
		changes = append(changes, must(block, err)...)
	}
	return keysAfter(changes)
}

func TestPowerCutAtEveryPointOfCheckpointSnapshotTrimCutAndRefill(t *testing.T) {
	for events, ended := uint64(0), false; !ended; events++ {
		r := newRig(t, 5)
		r.name += fmt.Sprint(", cut after ", events)
		r.boot(false)
		r.work(200)
		ended = r.runFor(events)
		r.machine.PowerCut()
		r.boot(false)
		r.verify()
		r.close()
	}
}

func TestRepeatedCrashesLoseNothingAcknowledged(t *testing.T) {
	seeds := []uint64{902} // a checkpoint falls between a rollback and its sync
	for seed := range uint64(100) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		r := newRig(t, seed)
		for range 12 {
			r.boot(false)
			r.work(300)
			if r.runFor(r.world.Rand().Uint64N(400)); r.world.Rand().IntN(3) == 0 {
				r.machine.Process().Kill()
			} else {
				r.machine.PowerCut()
			}
		}
		r.boot(false)
		r.verify()
		r.close()
	}
}

// Damage may cost a copy its newest records. It may never make it hold wrong ones, or stop the node.
func TestFlippedBitOrLostFileNeverYieldsWrongKeys(t *testing.T) {
	noticed := 0
	for seed := range uint64(150) {
		r := newRig(t, seed)
		r.boot(false)
		r.work(300)
		r.runFor(1 << 30)
		r.machine.PowerCut()
		files := r.machine.Disk().Files()
		name := files[r.world.Rand().IntN(len(files))]
		if r.name += ", " + name; seed%3 == 0 {
			r.machine.Disk().Lose(name)
		} else {
			r.machine.Disk().FlipBit(name)
		}
		if r.boot(true); strings.Contains(r.logged.String(), "damaged") {
			noticed++
		}
		r.machine.PowerCut()
		for _, a := range r.actives {
			a.owed = nil
		}
		r.boot(false) // the damage has been dealt with
		for p, a := range r.actives {
			c := r.keeper.Copies.Get(record.PartitionID(p))
			if saved := a.connect(r.keeper).Saved; !maps.Equal(r.keys(c), keysAfter(a.log[:saved].changes())) {
				t.Fatalf("%s: the keys of partition %d differ", r.name, p)
			}
		}
		r.close()
	}
	if noticed < 30 {
		t.Errorf("damage was noticed only %d times", noticed)
	}
}

func TestFileOfAnUnknownVersionStopsTheNodeAndIsLeftAlone(t *testing.T) {
	r := newRig(t, 1)
	defer r.close()
	r.boot(false)
	preamble, header := append([]byte(history.SnapshotFormat), blockfile.Version+1, 0, 0, 0), []byte{1, 0, 0, 0}
	crc := blockfile.Checksum(0, bytes.Join([][]byte{preamble, header, {0}}, nil))
	content := append(append(preamble, header...), byte(crc), byte(crc>>8), byte(crc>>16), byte(crc>>24), 0)
	must(must(r.keeper.disk.Open("snapshot-00000", host.Buffered)).WriteAt(content, 0))
	for range 2 {
		r.machine.Process().Kill()
		if err := r.open(); !errors.Is(err, blockfile.VersionError{Found: blockfile.Version + 1}) {
			t.Fatalf("got %v", err)
		}
	}
}
