package e2e_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func (d *depot) awaitLag(name string, changes uint64) {
	d.t.Helper()
	d.await(fmt.Sprintf("%s is %d changes behind", name, changes), func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Consumers, func(c admin.Consumer) bool {
			return c.Name == name && c.Partitions == len(s.Partitions) && c.LagChanges == changes && (c.LagSeconds > 0) == (changes > 0)
		})
	})
}

// A followProcess is `baton follow`, and how often it has printed each key.
type followProcess struct {
	*exec.Cmd
	read  sync.WaitGroup
	keys  map[string]int // complete after stop
	began atomic.Bool    // it has printed a change
}

func (d *depot) startFollow(args ...string) *followProcess {
	f := &followProcess{Cmd: d.Command(d.ctx, append([]string{"follow", "--json"}, args...)...), keys: map[string]int{}}
	out, err := f.StdoutPipe()
	d.must(err)
	d.must(f.Start())
	f.read.Go(func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			var line struct{ Type, Key string }
			if json.Unmarshal(lines.Bytes(), &line) == nil && line.Type == "change" { // a kill may cut the last line
				f.keys[line.Key]++
				f.began.Store(true)
			}
		}
	})
	return f
}

// stop sends a signal, or with 0 waits for the process to end by itself.
func (f *followProcess) stop(signal syscall.Signal) error {
	_ = f.Process.Signal(signal)
	f.read.Wait()
	return f.Wait()
}

func TestFollowResumesFromItsPositionFile(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 16})
	file := filepath.Join(t.TempDir(), "positions")
	catchUp := func() map[string]int {
		f := d.startFollow("--position-file", file, "--until", "now")
		d.must(f.stop(0))
		return f.keys
	}
	d.set("a", 100, 100, 16)
	first := catchUp()
	d.bounce(1)
	d.set("b", 50, 50, 16)
	if second := catchUp(); len(first) != 100 || len(second) != 50 {
		t.Fatalf("it printed %d keys and then %d", len(first), len(second))
	}
	printed := map[string]int{}
	for round := range 5 {
		f := d.startFollow("--position-file", file)
		d.set(fmt.Sprint("c", round), 20_000, 20_000, 16)
		_ = f.stop(syscall.SIGKILL)
		maps.Copy(printed, f.keys)
	}
	if maps.Copy(printed, catchUp()); len(printed) != 100_000 {
		t.Errorf("across kills it printed %d keys", len(printed))
	}
}

func TestFilteredPositionsAdvanceAndOutliveEveryNode(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 16})
	follow := func() string { return d.cli("follow", "--name", "audit", "--prefix", "seat:", "--until", "now") }
	d.set("seat:", 10, 10, 16)
	d.set("cart:", 500, 500, 16)
	if out := follow(); strings.Count(out, " put ") != 10 {
		t.Fatalf("it printed:\n%s", out)
	}
	d.set("cart:", 500, 300, 16)
	d.bounceAll()
	d.awaitLag("audit", 300)
	d.says("audit", "status")
	if out := follow(); out != "" {
		t.Fatalf("it printed:\n%s", out)
	}
	d.awaitLag("audit", 0)

	if d.cli("forget", "audit"); len(d.status().Consumers) > 0 {
		t.Error("the consumer is still listed")
	}
	d.refuses("no consumer", "forget", "audit")
}

func TestProcessesOfOneNameShareAndTakeOver(t *testing.T) {
	const keys = 2000
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 64})
	a, b := d.startFollow("--name", "n"), d.startFollow("--name", "n")
	for !a.began.Load() || !b.began.Load() { // until then, one may have every partition
		d.set("early", 200, 200, 16)
		d.awaitLag("n", 0)
	}
	d.set("first", keys, keys, 16)
	d.awaitLag("n", 0)
	_ = a.stop(syscall.SIGKILL)
	d.bounce(0)
	d.set("second", keys, keys, 16)
	d.awaitLag("n", 0)
	d.must(b.stop(syscall.SIGTERM))
	share := 0
	for key := range a.keys {
		if strings.HasPrefix(key, "first") {
			share++
		}
	}
	if share == 0 || share == keys {
		t.Errorf("the first process printed %d of %d keys", share, keys)
	}
	for key := range d.saved {
		if a.keys[key]+b.keys[key] == 0 {
			t.Fatalf("neither printed %s", key)
		}
	}
}

func TestDeposedOwnerCannotMoveThePosition(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	d.set("k", 3, 3, 16)
	conn := wire.Dial(t, d.Node(0).Addr, 2)
	claim := func() string { return conn.Call("CHANGES.CLAIM", "0", "n").Parts[1].Text }
	branch := d.follow(changes.Config{UntilNow: true}).until(nil).Positions()[0].Branch.String()
	old := claim()
	conn.Want("+OK", "CHANGES.COMMIT", "0", "n", old, branch, "1")
	token := claim()
	conn.Want("-DEPOSED …", "CHANGES.COMMIT", "0", "n", old, branch, "3")
	conn.Want("-DEPOSED …", "CHANGES.OPEN", "0", "START", "OWNER", "n", old)
	conn.Want("-NOPOSITION …", "CHANGES.COMMIT", "0", "n", token, branch, "4")
	conn.Want("-NOPOSITION …", "CHANGES.COMMIT", "0", "n", token, "7fffffff00000000", "2")
	d.awaitLag("n", 2)

	// Tokens grow even when a name is forgotten and claimed many times in a millisecond.
	replies := conn.Pipeline(slices.Repeat([][]string{{"CHANGES.FORGET", "0", "n"}, {"CHANGES.CLAIM", "0", "n"}}, 1500)...)
	for pair := range slices.Chunk(replies, 2) {
		if old, token = token, pair[1].Parts[1].Text; token <= old { // they have as many digits
			t.Fatalf("token %s follows %s", token, old)
		}
	}
}

func TestRewoundIsToldOnce(t *testing.T) {
	const partitions = 4
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: partitions})
	run := func(name string, commit bool) int {
		m := d.follow(changes.Config{Name: name, UntilNow: true}).until(nil)
		defer m.Close()
		if commit {
			d.must(m.Commit(d.ctx))
		}
		return m.rollbacks[changes.Rewound]
	}
	d.set("kept", 100, 100, 16)
	run("early", true)
	backup := d.backUp()
	d.set("lost", 100, 100, 16)
	if run("early", true)+run("late", true) > 0 {
		t.Fatal("rewound with no loss")
	}
	d.restoreInPlace(backup)
	for _, name := range []string{"early", "late"} {
		if got := []int{run(name, false), run(name, true), run(name, true)}; !slices.Equal(got, []int{partitions, partitions, 0}) {
			t.Errorf("%s: before, at and after its commit it was rewound %v times", name, got)
		}
	}
}
