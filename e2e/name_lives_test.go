package e2e_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func (d *depot) awaitMembers(name string, count int) {
	d.t.Helper()
	conn := wire.Dial(d.t, d.Node(0).Addr, 2)
	defer conn.Close()
	soon(d.t, fmt.Sprintf("%s has %d processes", name, count), func() bool {
		return len(conn.Call("CHANGES.MEMBERS", name, "test", "0").Parts) == count
	})
}

func TestAFrozenProcessDoesNotReviveItsForgottenName(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	f := d.startFollow("--name", "mail", "--from", "now")
	for !f.began.Load() {
		d.set("before", 10, 10, 16)
	}
	d.must(f.Process.Signal(syscall.SIGSTOP))
	d.cli("forget", "mail")
	ended := make(chan error, 1)
	go func() { ended <- f.stop(syscall.SIGCONT) }()
	soon(t, "it ends, or brings its name back", func() bool { return len(ended) > 0 || len(d.status().Consumers) > 0 })
	if names := d.status().Consumers; len(names) > 0 || <-ended == nil {
		t.Errorf("it did not fail, or left the names %v", names)
	}
}

func TestAStalledProcessTakesNoShareOfALaterName(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	stalled := d.follow(changes.Config{Name: "n", From: changes.Now, StallLimit: 500 * time.Millisecond})
	d.awaitMembers("n", 0)
	d.cli("forget", "n")
	later := changes.Config{Name: "n", From: changes.Now, UntilNow: true}
	d.follow(later).Close()
	d.set("k", 100, 100, 16)
	var err error
	for err == nil && stalled.changes == 0 {
		var events []changes.Event
		events, err = stalled.Poll(d.ctx)
		for _, e := range events {
			stalled.apply(e)
		}
	}
	if !errors.As(err, new(*changes.ForgottenError)) {
		t.Fatalf("it got %d changes, and the error %v", stalled.changes, err)
	}
	d.follow(later).until(nil).wantAllSaved()
}

func TestACursorDoesNotReviveItsForgottenName(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	gateway := succeeds(d.StartGateway(d.ctx))(t)
	reader := wire.Dial(t, gateway.Addr, 2)
	cursor := reader.Call("CHANGES.CONSUME", "n", "0", "FROM", "NOW", "BLOCK", "1").Parts[0].Text
	reader.Close()
	d.cli("forget", "n")
	wire.Dial(t, gateway.Addr, 2).Want("-FORGOTTEN …", "CHANGES.CONSUME", "n", cursor, "FROM", "NOW")
	if names := d.status().Consumers; len(names) > 0 {
		t.Errorf("status lists %v", names)
	}
}

func TestACursorDoesNotReviveANameThatOneDatabaseHasForgotten(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	gateway := succeeds(d.StartGateway(d.ctx))(t)
	consume := func(cursor string) []string {
		return []string{"CHANGES.CONSUME", "n", cursor, "FROM", "NOW", "BLOCK", "1", "DATABASE", "0", "DATABASE", "1"}
	}
	reader := wire.Dial(t, gateway.Addr, 2)
	cursor := reader.Call(consume("0")...).Parts[0].Text
	reader.Close()
	d.cli("forget", "n", "--database", "1")
	wire.Dial(t, gateway.Addr, 2).Want("-FORGOTTEN …", consume(cursor)...)
}

func TestAGenerationOfManyDatabasesHasOnlyTheThreePartsThatTheLastReleaseReads(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	cfg := changes.Config{Addrs: d.Addrs(), Name: "n", From: changes.Now, Databases: []int{0, 1, 2, 15}}
	first := d.follow(cfg)
	cfg.Generation, cfg.Databases = first.Generation(), append(cfg.Databases, 7)
	if first.Close(); strings.Count(string(cfg.Generation), ".") != 2 {
		t.Errorf("the generation is %s", cfg.Generation)
	}
	d.follow(cfg).Close()
	d.cli("forget", "n", "--database", "15")
	d.follow(changes.Config{Name: "n", From: changes.Now, Databases: []int{15}}).Close()
	if _, err := changes.Follow(d.ctx, cfg); !errors.As(err, new(*changes.ForgottenError)) {
		t.Errorf("it joined a later name in one database: %v", err)
	}
}

func TestAfterARestoreAnUnknownNameSaysWhetherItIsNewOrLost(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: []string{"--history-budget", "16MiB", "--journal-size", "128MiB"}})
	follow := func(name string, options ...string) []string {
		return append([]string{"follow", "--name", name, "--prefix", "order", "--from", "now", "--until", "now"}, options...)
	}
	wantOrders := func(count int, args []string) {
		t.Helper()
		if out := d.cli(args...); strings.Count(out, `"order`) != count {
			t.Errorf("%v should get %d orders, and printed:\n%s", args, count, out)
		}
	}
	backup := d.backUp()
	d.cli(follow("lost")...)
	d.cli(follow("late")...)
	d.restoreInPlace(backup)
	d.set("order", 3, 3, 16)

	d.refuses("--if-unsure", follow("new")...)
	reader := wire.Dial(t, succeeds(d.StartGateway(d.ctx))(t).Addr, 2)
	reader.Want("-UNSURE …", "CHANGES.CONSUME", "app", "0", "FROM", "NOW")
	if names := d.status().Consumers; len(names) > 0 {
		t.Errorf("the refusals left the names %v", names)
	}
	if reply := reader.Call("CHANGES.CONSUME", "app", "0", "FROM", "NOW", "IFUNSURE", "NEW"); len(reply.Parts) != 2 {
		t.Errorf("the gateway answered %v", reply)
	}
	reader.Close()
	wantOrders(0, follow("new", "--if-unsure", "new"))
	wantOrders(0, follow("new"))
	wantOrders(3, follow("lost", "--if-unsure", "lost"))

	for !strings.Contains(d.cli("follow", "--prefix", "order", "--until", "now"), "trimmed") {
		d.set("filler", 4, 16, 1<<20)
	}
	d.refuses("--if-unsure", follow("late")...)
	wantOrders(3, follow("late", "--if-unsure", "lost"))

	d.cli("forget", "--lost")
	d.bounceAll()
	wantOrders(0, follow("newer"))
	d.restoreInPlace(d.backUp())
	d.refuses("--if-unsure", follow("newest")...)
}

func TestEachRunOfAFollowerWithNoNameHasAHigherToken(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	var last uint64
	run := func(options ...string) {
		t.Helper()
		d.set("k", 1, 1, 16)
		var line struct{ Token uint64 }
		out := d.cli(append([]string{"follow", "--json", "--until", "now"}, options...)...)
		d.must(json.NewDecoder(strings.NewReader(out)).Decode(&line))
		if line.Token <= last {
			t.Fatalf("after the token %d, it printed %s", last, out)
		}
		last = line.Token
	}
	run()
	run()
	file := filepath.Join(t.TempDir(), "positions")
	run("--position-file", file)
	ahead := last + 1<<32 // as if the cluster's clock had since gone back an hour
	d.must(os.WriteFile(file, []byte(strings.Replace(string(succeeds(os.ReadFile(file))(t)), fmt.Sprint(last), fmt.Sprint(ahead), 1)), 0o600))
	last = ahead
	run("--position-file", file)
}

// joinAndGetNothing starts a name's second process, and gives it many member lists in which to take a share.
func (d *depot) joinAndGetNothing(cfg changes.Config) *stringMirror {
	d.t.Helper()
	newcomer := d.follow(cfg)
	d.awaitMembers(cfg.Name, 2)
	brief, cancel := context.WithTimeout(d.ctx, time.Second)
	defer cancel()
	if events, err := newcomer.Poll(brief); !errors.Is(err, context.DeadlineExceeded) {
		d.t.Fatalf("before the owner had committed, a newcomer got %d events and the error %v", len(events), err)
	}
	return newcomer
}

func TestAnOwnerDoesNotLoseItsWorkTwiceInARow(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	d.set("k", 1, 1, 16)
	slow, rival := d.follow(changes.Config{Name: "n"}), wire.Dial(t, d.Node(0).Addr, 2)
	claims := func(afterChanges int) bool {
		slow.until(func() bool { return slow.changes == afterChanges })
		return len(rival.Call("CHANGES.CLAIM", "0", "n", "SPARE").Parts) > 0
	}
	if first, second := claims(1), claims(2); !first || second {
		t.Fatalf("the rival took the partition at first: %t, and then again: %t", first, second)
	}
	d.must(slow.Commit(d.ctx))
	if d.set("k", 1, 1, 16); !claims(3) {
		t.Error("the owner is spared after its commit")
	}
}

func TestANewcomerDoesNotRestartASnapshot(t *testing.T) {
	const partitions = 16
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: partitions})
	d.set("k", 1000, 1000, 16)
	cfg := changes.Config{Name: "n", From: changes.Snapshot}
	healthy := d.follow(cfg)
	healthy.until(func() bool { return healthy.snapshots == partitions }) // its sink has yet to store them
	newcomer := d.joinAndGetNothing(cfg)
	d.must(healthy.Commit(d.ctx))
	d.set("later", 1000, 1000, 16)
	if newcomer.until(func() bool { return newcomer.changes > 0 }); newcomer.snapshots > 0 {
		t.Errorf("it got %d snapshots again", newcomer.snapshots)
	}
}

func TestAnOwnerThatStallsInItsSnapshotIsNotSpared(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	d.set("k", 100, 100, 16)
	stalled := d.follow(changes.Config{Name: "n", From: changes.Snapshot, StallLimit: time.Second})
	stalled.until(func() bool { return stalled.snapshots == 4 })
	d.awaitMembers("n", 0)
	d.follow(changes.Config{Name: "n", From: changes.Snapshot, UntilNow: true}).until(nil).wantAllSaved()
}
