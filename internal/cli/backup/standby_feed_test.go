package backup

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

var onlyBranch = record.NewBranchID(1, 1)

// scriptedPair is a primary and a standby with one partition, at one address.
type scriptedPair struct {
	mu                 sync.Mutex
	records            []record.Record // the primary's, of which the first has index 1
	trimmed, end, mark int             // the last that the primary has trimmed, and that the standby has and has saved
	readBytes, commits int
	created            int // the last database
	mostTailBytes      int
	holds              int
	reloaded           bool
}

func (s *scriptedPair) bytes(from, to int) int { return len(slices.Concat(s.records[from:to]...)) }

func (s *scriptedPair) admin(q admin.Request) (any, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case q.Op == admin.OpMark && q.Pairing.Mark != nil:
		s.mark, s.commits = int(q.Pairing.Mark[0]), s.commits+1
	case q.Op == admin.OpStatus:
		return admin.Status{Controller: "n", Nodes: []admin.Node{{Name: "n", Up: true, Voter: true}}, Partitions: []admin.Partition{{Epoch: 1}}}, nil
	case q.Op == admin.OpDatabase:
		s.created = q.Database
	case q.Op == admin.OpMirror:
		s.reloaded = true
	}
	return admin.Node{Cluster: "c"}, nil
}

func (s *scriptedPair) transfer(args []string) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	number := func(i int) int { n, _ := strconv.Atoi(args[i]); return n }
	switch args[3] {
	case "SINCE":
		if number(5) < s.trimmed {
			return nil, errors.New("ERR " + history.ErrSequelTrimmed.Error())
		}
		sequel := history.Sequel{Branches: record.FailoverLog{{ID: onlyBranch, Index: 1}}, Saved: record.Index(len(s.records)), First: record.Index(number(5) + 1)}
		for i := number(5); i < len(s.records) && len(sequel.Run) < number(7); i++ {
			sequel.Run = append(sequel.Run, s.records[i]...)
		}
		s.readBytes += len(sequel.Run)
		return peer.Encode(&sequel), nil
	case "APPEND":
		at := number(6)
		for r := range record.Run(args[7]).All() {
			if at > s.end || !slices.Equal(r, s.records[at]) {
				return nil, errors.New("ERR the records do not continue the log")
			}
			at++
			s.end = max(s.end, at)
		}
	case "HOLD":
		s.holds++
	case "HELD":
		s.mostTailBytes = max(s.mostTailBytes, s.bytes(s.mark, s.end))
		end := record.Point{Index: record.Index(s.end), Seq: record.Seq(s.end)}
		return peer.Encode(&history.Standing{
			Branch: onlyBranch, Last: end, Held: s.mark <= number(6) && number(6) <= s.end, Least: record.Index(s.mark), TailBytes: s.bytes(s.mark, s.end),
		}), nil
	}
	return nil, nil
}

// newScriptedPair has a standby at the first of some records, and a mark waiting at each of the others.
func newScriptedPair(t *testing.T, memoryLimit int64, sizes []int) (*scriptedPair, *feed) {
	s, q := &scriptedPair{end: 1, mark: 1}, &marks{}
	addr := clienttest.ListenWithTransfers(t, s.admin, s.transfer)
	node := admin.Node{Name: "n", Addr: addr, Up: true}
	node.MemoryLimit = memoryLimit
	status := func(epoch uint32) *admin.Status {
		return &admin.Status{
			Cluster: "c", Nodes: []admin.Node{node},
			Partitions: []admin.Partition{{Active: "n", Epoch: epoch}}, Reign: &admin.Reign{Mode: admin.Standby},
		}
	}
	for i, size := range slices.Concat([]int{0}, sizes) {
		s.records = append(s.records, record.Finish(make([]byte, record.HeaderBytes+size), record.KindChanges, record.Seq(i+1), 0))
		if i > 0 {
			q.add(&mark{places: places{0: {Branch: onlyBranch, Index: record.Index(i + 1), Seq: record.Seq(i + 1)}}, takenAt: time.Now()}, status(1), nil)
		}
	}
	c := client.New(client.Options{Addrs: []string{addr}})
	f := &feed{shipper: &shipper{log: slog.New(slog.DiscardHandler), own: region{wide: c}, peer: region{wide: c}, marks: q}, relay: newRelay(c, c, status(2))}
	t.Cleanup(f.close)
	if err := f.survey(t.Context()); err != nil {
		t.Fatal(err)
	}
	return s, f
}

func (f *feed) shipAll(ctx context.Context) error {
	for len(f.marks.waiting) > 0 {
		if err := f.shipNext(ctx); err != nil {
			return err
		}
	}
	return nil
}

func TestAStandbyThatIsBehindGetsEachRecordOnceAndManyMarksAtATime(t *testing.T) {
	s, f := newScriptedPair(t, 0, slices.Repeat([]int{10_000}, 200))
	if err := f.shipAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	if all := s.bytes(1, len(s.records)); s.mark != len(s.records) || s.readBytes != all || s.commits != 1 {
		t.Errorf("it reached record %d in %d commits, and read %d bytes for %d", s.mark, s.commits, s.readBytes, all)
	}
}

func TestCatchingUpKeepsTheMarkWhateverTheRecordsSizes(t *testing.T) {
	s, f := newScriptedPair(t, 64<<20, slices.Concat(slices.Repeat([]int{10}, 200), slices.Repeat([]int{1 << 20}, 100)))
	if err := f.shipAll(t.Context()); err != nil || s.reloaded || s.mark != len(s.records) || s.mostTailBytes > f.mostTailBytes() {
		t.Errorf("it reached record %d of %d, with up to %d bytes past the mark: %v", s.mark, len(s.records), s.mostTailBytes, err)
	}
}

func TestAShipperReloadsAStandbyOnlyForWhatThatLacksNow(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*scriptedPair, *feed)
		reloads   bool
	}{
		"a trim":                  {func(s *scriptedPair, _ *feed) { s.trimmed = 5 }, true},
		"a trim of what was sent": {func(s *scriptedPair, _ *feed) { s.trimmed, s.end, s.mark = 5, 5, 5 }, false},
		"a long tail":             {func(s *scriptedPair, f *feed) { s.end, f.at[0].TailBytes = 9, 8<<20 }, true},
		"a tail that was saved":   {func(s *scriptedPair, f *feed) { s.end, s.mark, f.at[0].TailBytes = 9, 9, 8<<20 }, false},
	} {
		s, f := newScriptedPair(t, 16<<20, slices.Repeat([]int{1 << 20}, 10))
		c.meanwhile(s, f)
		if err := f.shipAll(t.Context()); s.reloaded != c.reloads || !c.reloads && (err != nil || s.mark != len(s.records)) {
			t.Errorf("after %s, reloading is %v, and the mark is at %d: %v", name, s.reloaded, s.mark, err)
		}
	}
}

func TestAStandbysTailMustFitOnItsDisks(t *testing.T) {
	const disk = 400 << 20
	f := newRelay(nil, nil, &admin.Status{Nodes: []admin.Node{{Name: "n"}}, Partitions: []admin.Partition{{Active: "n"}}, Reign: &admin.Reign{Mode: admin.Standby}})
	f.standby.Nodes[0].DiskFree, f.at[0] = disk, &history.Standing{TailBytes: disk / 2}
	if !f.tailIsFull() {
		t.Error("half of a disk may be past the mark")
	}
	if f.standby.Nodes[0].DiskFree, f.at[0].TailBytes = 1, 1<<20; f.tailIsFull() {
		t.Error("a disk that is full of other files costs the mark")
	}
}

func TestANewStandbyIsLaidOutByTheSizesOfAllDatabases(t *testing.T) {
	const limit = 100 << 20
	own := &admin.Status{Copies: 3, MinCopies: 2, Partitions: []admin.Partition{{ID: 0}}}
	for i, percent := range []int64{63, 20, 63, 20} {
		own.Databases = append(own.Databases, admin.Database{Number: i + 1, Partition: admin.Partition{ID: i + 1, MemoryBytes: percent * limit / 100}})
	}
	for count, fits := range map[int]bool{6: true, 3: false} {
		nodes := make([]admin.Node, count)
		for i := range nodes {
			nodes[i].MemoryLimit = limit
		}
		init, err := standbyInit(own, nodes)
		if err == nil {
			err = checkMemory(nodes, init, mostOnStandby)
		}
		if len(init.Databases) != len(own.Databases) || (err == nil) != fits {
			t.Errorf("on %d nodes it has databases %v: %v", count, init.Databases, err)
		}
	}
}

func TestAStandbyGetsTheLargestOfSeveralNewDatabasesFirst(t *testing.T) {
	s, f := newScriptedPair(t, 0, nil)
	f.primary = &admin.Status{Partitions: []admin.Partition{{Epoch: 1}}}
	m := &mark{places: places{0: {}}}
	for i, bytes := range []int64{20, 63, 10} {
		f.primary.Databases = append(f.primary.Databases, admin.Database{Number: i + 1, MemoryBytes: bytes, Partition: admin.Partition{ID: i + 1}})
		m.places[i+1] = place{}
	}
	if err := f.prepare(t.Context(), m); !errors.Is(err, errChanged) || s.created != 2 {
		t.Errorf("it has created database %d: %v", s.created, err)
	}
}

func TestShippersFoundAStandbyOnTheSameNodeHoweverTheyListThem(t *testing.T) {
	var mu sync.Mutex
	var founders, addrs []string
	for _, name := range []string{"w1", "w0", "w2"} {
		addrs = append(addrs, clienttest.Listen(t, "", func(q admin.Request) (any, error) {
			mu.Lock()
			defer mu.Unlock()
			switch q.Op {
			case admin.OpNode:
				return admin.Node{Name: name}, nil
			case admin.OpInit:
				founders = append(founders, name)
			}
			return nil, nil
		}))
	}
	own := &admin.Status{Controller: "e", Nodes: []admin.Node{{Name: "e", Up: true, Voter: true}}, Copies: 1, Partitions: []admin.Partition{{Active: "e", Serving: true}}}
	east := client.New(client.Options{Addrs: []string{clienttest.Listen(t, "", func(q admin.Request) (any, error) {
		if q.Op == admin.OpStatus {
			return own, nil
		}
		return nil, nil
	})}})
	for i := range addrs {
		west := client.New(client.Options{Addrs: slices.Concat(addrs[i:], addrs[:i])})
		s := &shipper{own: region{wide: east}, peer: region{given: west}, log: slog.New(slog.DiscardHandler)}
		if err := s.create(t.Context()); !errors.Is(err, errChanged) {
			t.Fatal(err)
		}
	}
	if len(slices.Compact(founders)) != 1 {
		t.Errorf("the founders are %v", founders)
	}
}
