package e2e_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/backup"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/testing/testcluster"
)

// churnSeats holds and frees seats, two in each transaction, until stop is called.
func churnSeats(t *testing.T, app *redis.ClusterClient) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				row := rand.IntN(1000)
				_, _ = app.TxPipelined(ctx, func(tx redis.Pipeliner) error { // the stream shows which took effect
					tx.Set(ctx, fmt.Sprintf("seat:{%d}:%d", row, rand.IntN(3)), rand.Int(), 0)
					return tx.Del(ctx, fmt.Sprintf("seat:{%d}:%d", row, rand.IntN(6))).Err()
				})
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestBackupUnderLoadRestoresAndRollsConsumersBack(t *testing.T) {
	ctx, work := t.Context(), t.TempDir()
	dir, positions := filepath.Join(work, "backup"), filepath.Join(work, "positions")
	// The index is a sink that cannot undo, and that keeps its state from one cluster to the next.
	indexed := map[string]printedLine{}
	index := func(c *testcluster.Cluster) map[string]any {
		out := succeeds(c.RunCLI(ctx, "follow", "--until", "now", "--json", "--from", "snapshot", "--resync", "--position-file", positions+".index"))(t)
		for _, line := range printedLines(t, out) {
			switch {
			case line.Type == "snapshot-begin":
				maps.DeleteFunc(indexed, func(_ string, held printedLine) bool { return held.Partition == line.Partition })
			case line.Op == "delete":
				delete(indexed, line.Key)
			case line.Op != "":
				indexed[line.Key] = line
			}
		}
		keys := map[string]any{}
		for key, line := range indexed {
			keys[key] = line.Value
		}
		return keys
	}
	follow := func(c *testcluster.Cluster) []printedLine {
		return printedLines(t, succeeds(c.RunCLI(ctx, "follow", "--until", "now", "--json", "--position-file", positions))(t))
	}

	old := testcluster.New(t, testcluster.Options{Partitions: 128})
	app := appOf(t, old)
	noError(t, app.HSet(ctx, "cart", "seat", "12A").Err())
	noError(t, app.RPush(ctx, "queue", "ann", "bo").Err())
	stop := churnSeats(t, app)
	time.Sleep(time.Second)
	succeeds(old.RunCLI(ctx, "follow", "--until", "now", "--name", "audit"))(t)
	before := succeeds(old.Status(ctx))(t)

	// One node freezes during the backup, and the data then changes in later epochs too.
	taken := make(chan error)
	go func() { _, err := old.RunCLI(ctx, "backup", dir, "--parallel", "1"); taken <- err }()
	soon(t, "the backup to begin", func() bool { files, _ := os.ReadDir(dir); return len(files) > 2 })
	old.Node(1).Freeze()
	noError(t, <-taken)
	old.Node(1).Thaw()
	noError(t, old.WaitSettled(ctx))
	manifest := succeeds(backup.Open(ctx, dir, nil, 8, new(backup.Progress)))(t)
	defer manifest.Close()
	soon(t, "every partition to change after the backup", func() bool {
		s, err := old.Status(ctx)
		return err == nil && !slices.ContainsFunc(s.Partitions, func(p admin.Partition) bool { return p.Seq <= uint64(manifest.Files[p.ID].Seq) })
	})
	stop()
	noError(t, app.HSet(ctx, "cart", "seat", "too late").Err())
	noError(t, app.Del(ctx, "queue").Err())

	// Replaying the old cluster's changes up to each snapshot says what the backup must hold.
	want, ahead, moved := map[string]any{}, map[int]uint64{}, false
	for p, file := range manifest.Files {
		if moved = moved || uint32(file.Epoch) > before.Partitions[p].Epoch; uint64(file.Seq) < before.Partitions[p].Seq {
			t.Errorf("partition %d was backed up at %d, but had reached %d before", p, file.Seq, before.Partitions[p].Seq)
		}
	}
	for _, line := range follow(old) {
		switch at := uint64(manifest.Files[line.Partition].Seq); {
		case line.Type != "change":
		case line.Seq > at:
			ahead[line.Partition] = at
		case line.Op == "delete":
			delete(want, line.Key)
		default:
			want[line.Key] = line.Value
		}
	}
	if !moved || len(ahead) < 64 || reflect.DeepEqual(index(old), want) {
		t.Fatalf("the test needs a role change during the backup (%t), and consumers ahead of it (on %d partitions)", moved, len(ahead))
	}
	noError(t, old.Close())

	restored := testcluster.New(t, testcluster.Options{Nodes: 3, NoInit: true})
	t.Log(succeeds(restored.RunCLI(ctx, "restore", dir))(t))
	rollbacks := map[int]uint64{}
	for _, line := range follow(restored) {
		if rollbacks[line.Partition] = line.Seq; line.Type != "rollback" || line.Reason != "diverged" {
			t.Errorf("want only rollbacks, got %+v", line)
		}
	}
	if !maps.Equal(rollbacks, ahead) {
		t.Errorf("rolled back to %v, want %v", rollbacks, ahead)
	}
	if got := index(restored); !reflect.DeepEqual(got, want) || int64(len(want)) != manifest.Total().Keys {
		t.Errorf("the index has %d keys and the backup %d; they should equal the %d replayed", len(got), manifest.Total().Keys, len(want))
	}
	rewound := map[int]bool{}
	for _, line := range printedLines(t, succeeds(restored.RunCLI(ctx, "follow", "--until", "now", "--json", "--name", "audit"))(t)) {
		if line.Type == "rollback" && line.Seq <= uint64(manifest.Files[line.Partition].Seq) {
			rewound[line.Partition] = true
		}
	}
	if len(rewound) != len(manifest.Files) {
		t.Errorf("the named consumer was rolled back on %d partitions only", len(rewound))
	}
	app = appOf(t, restored)
	for key, value := range want {
		if got := app.Get(ctx, key).Val(); strings.HasPrefix(key, "seat:") && got != value {
			t.Fatalf("%s is %q, want %q", key, got, value)
		}
	}
	noError(t, app.Set(ctx, "after", "restore", 0).Err())
	if lines := follow(restored); len(lines) != 1 || lines[0].Seq != uint64(manifest.Files[lines[0].Partition].Seq)+1 {
		t.Errorf("the next change should follow the backup's last: %+v", lines)
	}
	if s := succeeds(restored.Status(ctx))(t); s.History != before.History || s.Cluster == before.Cluster {
		t.Errorf("want the same history in a new cluster, got %s in %s", s.History, s.Cluster)
	}
}

func TestRestoreRefusesDamageAndCarriesOnAfterFailures(t *testing.T) {
	ctx, dir, other := t.Context(), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 256})
	app, want := appOf(t, old), map[string]string{"largest": strings.Repeat("x", 16<<20)}
	for i := range 2000 {
		want[fmt.Sprint("key", i)] = fmt.Sprint(i)
	}
	for key, value := range want {
		noError(t, app.Set(ctx, key, value, time.Hour).Err())
	}
	noError(t, app.HSet(ctx, "wide", want["largest"], want["largest"][1024:]).Err()) // nearly the largest request
	succeeds(old.RunCLI(ctx, "backup", dir))(t)
	succeeds(old.RunCLI(ctx, "backup", other))(t)
	assertPrivate(t, dir)
	operate(t, old).refuses("not empty", "backup", dir)
	operate(t, old).refuses("not made from this backup", "restore", dir)
	noError(t, old.Close())

	c := testcluster.New(t, testcluster.Options{NoInit: true})
	path := filepath.Join(dir, "partition-00200")
	good := succeeds(os.ReadFile(path))(t)
	noError(t, os.WriteFile(path, good[:len(good)-1], 0o600))
	operate(t, c).refuses(path, "backup", dir, "--verify")
	operate(t, c).refuses(path, "restore", dir)
	if n := succeeds(c.Client().At(c.Node(0).Addr).Node(ctx))(t); n.Cluster != "" {
		t.Fatal("a damaged backup was made into a cluster")
	}
	noError(t, os.WriteFile(path, good, 0o600))
	succeeds(c.RunCLI(ctx, "backup", dir, "--verify"))(t)

	first := c.Command(ctx, "restore", dir, "--parallel", "1")
	noError(t, first.Start())
	soon(t, "a partition to be loaded", func() bool { files, _ := filepath.Glob(c.Node(2).Dir + "/snapshot-?????"); return len(files) > 4 })
	noError(t, first.Process.Kill())
	noError(t, c.Node(2).Wipe())
	saying(t, first.Wait(), "killed")
	noError(t, c.Wait(ctx, func(s *admin.Status) bool { return client.Count(s).Up == 3 }))
	if n := client.Count(succeeds(c.Status(ctx))(t)).Serving; n == 256 {
		t.Fatal("the restore ended before it was interrupted")
	}
	noError(t, c.Node(2).Restart(ctx))
	time.Sleep(partition.Deadline)
	if strings.Contains(c.Logs(1000), "waiting for its snapshot") {
		t.Error("waiting for the backup was taken for a failed role change")
	}
	operate(t, c).refuses("not made from this backup", "restore", other)
	succeeds(c.RunCLI(ctx, "restore", dir))(t)

	// What was restored is on disk. Running it once more undoes nothing, and claims nothing.
	if out := succeeds(c.RunCLI(ctx, "restore", dir))(t); !strings.Contains(out, "an earlier run had loaded 256 of the 256") {
		t.Errorf("a restore with nothing to do says %q", out)
	}
	app, want["key0"] = appOf(t, c), "changed"
	noError(t, app.Set(ctx, "key0", "changed", redis.KeepTTL).Err())
	operate(t, c).refuses("1 of its 256 partitions have changed since", "restore", dir)
	operate(t, c).bounceAll()
	app = appOf(t, c)
	if got := app.HGet(ctx, "wide", want["largest"]).Val(); got != want["largest"][1024:] {
		t.Errorf("the largest member has a value of %d bytes", len(got))
	}
	for key, value := range want {
		if got, ttl := app.Get(ctx, key).Val(), app.TTL(ctx, key).Val(); got != value || ttl < time.Minute {
			t.Fatalf("%s is %.20q for %s, want %.20q", key, got, ttl, value)
		}
	}
}
