package backup

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
)

// A loading standby saves whatever it holds, so earlier marks are of no use to it, and may be below what it has.
func TestALoadingStandbyGoesStraightToTheLatestMark(t *testing.T) {
	s, f := newScriptedPair(t, 1<<20, slices.Repeat([]int{100 << 10}, 20)) // too much for one round to skip ahead
	f.standby.Reign.Mode = admin.Loading
	if err := f.shipNext(t.Context()); err != nil || s.end != len(s.records) || len(f.marks.waiting) > 0 || s.commits > 0 {
		t.Errorf("it has record %d of %d, and %d marks wait: %v", s.end, len(s.records), len(f.marks.waiting), err)
	}
}

func TestNoStandbySkipsToAMarkWithADatabaseThatItLacks(t *testing.T) {
	s, f := newScriptedPair(t, 0, slices.Repeat([]int{10}, 6))
	primary := *f.marks.latest
	primary.Databases = []admin.Database{{Number: 1, Partition: admin.Partition{ID: 1, Active: "n", Epoch: 1}}}
	f.marks.latest = &primary
	for _, m := range f.marks.waiting[3:] {
		m.places[1] = place{Branch: onlyBranch, Index: 1}
	}
	if err := f.shipNext(t.Context()); err != nil || s.mark != 4 || s.created != 0 {
		t.Fatalf("it has committed record %d, and created database %d: %v", s.mark, s.created, err)
	}
	if err := f.shipNext(t.Context()); !errors.Is(err, errChanged) || s.mark != 4 || s.created != 1 {
		t.Errorf("it has then committed record %d, and created database %d: %v", s.mark, s.created, err)
	}
}

func TestTheEndOfALoadIsAwaitedNoLongerForALargeSnapshot(t *testing.T) {
	const batches = 4
	blocks, silent := batches, make(chan struct{})
	defer close(silent)
	addr := clienttest.ListenWithTransfers(t, func(admin.Request) (any, error) { return admin.Node{Cluster: "c"}, nil }, func(args []string) ([]byte, error) {
		switch {
		case args[3] == "END":
			<-silent
		case args[1] == "BACKUP" && blocks > 0:
			blocks--
			return []byte(strings.Repeat("x", 4<<20)), nil
		}
		return nil, nil
	})
	c := client.New(client.Options{Addrs: []string{addr}})
	status := &admin.Status{Cluster: "c", Nodes: []admin.Node{{Name: "n", Addr: addr, Up: true}}, Partitions: []admin.Partition{{Active: "n"}}}
	r := newRelay(c, c, status)
	r.to.patience = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // half of what the size used to allow
	defer cancel()
	source, sourceErr := c.Dial(ctx, addr)
	target, err := c.Dial(ctx, addr)
	if err := errors.Join(sourceErr, err); err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	defer target.Close()
	if err := r.copySnapshot(ctx, source, target, 0); !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil || blocks > 0 {
		t.Errorf("with %d blocks left it ended with %v, and the test's time with %v", blocks, err, ctx.Err())
	}
}

// layoutAfter applies the requests that a shipper makes of a standby with two nodes of 100 MiB.
func layoutAfter(t *testing.T, primary *admin.Status, has int, plan ...string) (held map[string]int64, copies int) {
	var mu sync.Mutex
	standby := &admin.Status{Copies: has, MinCopies: 1, Settled: true, Nodes: []admin.Node{{Name: "a", Up: true}, {Name: "b", Up: true}}}
	standby.Nodes[0].MemoryLimit, standby.Nodes[1].MemoryLimit = 100<<20, 100<<20
	for p, name := range plan {
		standby.Partitions = append(standby.Partitions, admin.Partition{ID: p, Plan: []string{name}})
	}
	addr := clienttest.Listen(t, "", func(q admin.Request) (any, error) {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case q.Op == admin.OpCopies:
			copies = q.Copies
		case q.Op == admin.OpMove && plan[q.Partition] == q.From:
			plan[q.Partition] = q.Node
		}
		return nil, nil
	})
	s := &shipper{peer: region{wide: client.New(client.Options{Addrs: []string{addr}})}, log: slog.New(slog.DiscardHandler)}
	s.keepLayout(t.Context(), primary, standby)
	held = map[string]int64{}
	for p, name := range plan {
		held[name] += primary.Partitions[p].MemoryBytes >> 20
	}
	return held, copies
}

func TestAShipperMovesOnlyCopiesThatWouldOverfillANodeOfTheStandby(t *testing.T) {
	for name, c := range map[string]struct {
		mebibytes []int64
		want      map[string]int64
	}{
		"two large ones": {[]int64{63, 20, 63, 20}, map[string]int64{"a": 83, "b": 83}},
		"all fit":        {[]int64{49, 1, 49, 1}, map[string]int64{"a": 98, "b": 2}},
		"none would":     {[]int64{70, 70, 70, 1}, map[string]int64{"a": 140, "b": 71}},
	} {
		primary := &admin.Status{Controller: "e", Copies: 1, MinCopies: 1}
		for p, size := range c.mebibytes {
			primary.Partitions = append(primary.Partitions, admin.Partition{ID: p, MemoryBytes: size << 20})
		}
		if held, copies := layoutAfter(t, primary, 1, "a", "b", "a", "b"); !maps.Equal(held, c.want) || copies != 0 {
			t.Errorf("%s: the nodes would hold %v, in %d copies", name, held, copies)
		}
	}
}

func TestAShipperOnlyRaisesTheStandbysCopies(t *testing.T) {
	for primarys, asked := range map[int]int{1: 0, 2: 0, 3: 3} {
		primary := &admin.Status{Controller: "e", Copies: primarys, MinCopies: 1, Partitions: make([]admin.Partition, 1)}
		if _, copies := layoutAfter(t, primary, 2, "a"); copies != asked {
			t.Errorf("for a primary with %d copies it asks for %d", primarys, copies)
		}
	}
}
