package e2e_test

import (
	"context"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

// succeeds returns a check for a call's error, as in succeeds(f())(t), which passes its result on.
func succeeds[T any](result T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		noError(t, err)
		return result
	}
}

func noError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func saying(t testing.TB, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func soon(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

func appOf(t testing.TB, c *testcluster.Cluster) *redis.ClusterClient {
	app := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs(), ReadTimeout: 20 * time.Second})
	t.Cleanup(func() { _ = app.Close() })
	return app
}

// printedLine is a line of `baton follow --json`, or of the indexer's dump.
type printedLine struct {
	Type, Op, Key, Reason string
	Database, Partition   int
	Seq                   uint64
	Time                  int64
	Value                 any
}

func printedLines(t testing.TB, text string) (lines []printedLine) {
	for line := range strings.Lines(text) {
		lines = append(lines, printedLine{})
		noError(t, json.Unmarshal([]byte(line), &lines[len(lines)-1]))
	}
	return lines
}

func buildExample(t *testing.T, name string) string {
	program := filepath.Join(t.TempDir(), name)
	if out, err := exec.Command("go", "build", "-C", "../examples", "-o", program, "./"+name).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

// An operator works on a cluster, and fails the test on any error.
type operator struct {
	t       *testing.T
	ctx     context.Context
	cluster *testcluster.Cluster
}

func operate(t *testing.T, c *testcluster.Cluster) operator { return operator{t, t.Context(), c} }

func (o operator) must(err error) {
	o.t.Helper()
	noError(o.t, err)
}

func (o operator) cli(args ...string) string {
	o.t.Helper()
	return succeeds(o.cluster.RunCLI(o.ctx, args...))(o.t)
}

func (o operator) says(pattern string, args ...string) {
	o.t.Helper()
	if out := o.cli(args...); !regexp.MustCompile(pattern).MatchString(out) {
		o.t.Fatalf("baton %v printed no %q:\n%s", args, pattern, out)
	}
}

func (o operator) refuses(why string, args ...string) {
	o.t.Helper()
	_, err := o.cluster.RunCLI(o.ctx, args...)
	saying(o.t, err, why)
}

func (o operator) status() *admin.Status {
	o.t.Helper()
	return succeeds(o.cluster.Status(o.ctx))(o.t)
}

func (o operator) await(what string, done func(*admin.Status) bool) {
	o.t.Helper()
	ctx, cancel := context.WithTimeout(o.ctx, 30*time.Second)
	defer cancel()
	if err := o.cluster.Wait(ctx, done); err != nil {
		o.t.Fatalf("waiting until %s: %v", what, err)
	}
}

// moveAll asks for a node to be the active of every partition, and waits for the last one.
func (o operator) moveAll(node string) {
	o.t.Helper()
	partitions := len(o.status().Partitions)
	for p := range partitions {
		o.must(o.cluster.Client().Persist(o.ctx, admin.Request{Op: admin.OpMove, Partition: p, Node: node}, nil, func() {}))
	}
	o.says("is active on "+node, "move", strconv.Itoa(partitions-1), node)
}

// bounce kills a node, and returns once it has its roles back.
func (o operator) bounce(node int) {
	o.t.Helper()
	o.must(o.cluster.Node(node).Restart(o.ctx))
	o.must(o.cluster.WaitSettled(o.ctx))
}

// bounceAll kills every node before it starts any again, and returns once they have their roles back.
func (o operator) bounceAll() {
	o.t.Helper()
	for _, n := range o.cluster.Nodes() {
		n.Kill()
	}
	for _, n := range o.cluster.Nodes() {
		o.must(n.Restart(o.ctx))
	}
	o.must(o.cluster.WaitSettled(o.ctx))
}
