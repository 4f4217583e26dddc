package backup

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
)

func TestASlowReadingOfAClockReplacesNoBetterOneUnlessItShowsAJump(t *testing.T) {
	now := time.Now()
	before := reading{1_000_000, now.Add(-20 * time.Second)}
	for name, c := range map[string]struct {
		later reading
		taken bool
	}{
		"a prompt one":           {reading{1_020_000, now}, true},
		"one that took 15 s":     {reading{1_020_000, now.Add(-15 * time.Second)}, false},
		"one that shows a jump":  {reading{9_000_000, now.Add(-15 * time.Second)}, true},
		"one from an older node": {reading{0, now}, true},
	} {
		r := before
		if r.note(c.later); (r == c.later) != c.taken {
			t.Errorf("after %s it has %v", name, r)
		}
	}
}

func TestAMarksFirstTryAllowsForANodeThatWasSlowBefore(t *testing.T) {
	const slowMs = 60
	var allowedMs atomic.Int64
	status := &admin.Status{Cluster: "c", MinCopies: 1, Partitions: []admin.Partition{{Active: "n", Serving: true}}}
	addr := clienttest.ListenWithTransfers(t, func(q admin.Request) (any, error) {
		if q.Op == admin.OpStatus {
			return status, nil
		}
		return admin.Node{Cluster: "c"}, nil
	}, func(args []string) ([]byte, error) {
		if args[1] == "PAUSE" {
			ms, _ := strconv.Atoi(args[3])
			allowedMs.Store(int64(ms))
			time.Sleep(slowMs * time.Millisecond)
		}
		return []byte("1 1 1 1 0"), nil
	})
	status.Nodes = []admin.Node{{Name: "n", Addr: addr, Up: true}}
	k := newMarker(client.New(client.Options{Addrs: []string{addr}}), status, 1, new(Progress))
	defer k.close()
	for range 2 {
		if _, err := k.take(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if ms := allowedMs.Load(); ms < slowMs {
		t.Errorf("it allows %d ms", ms)
	}
}
