package e2e_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/testing/testcluster"
)

const examplePassword = "the examples' password"

// An exampleRun is one of the programs in examples/, beside a cluster.
type exampleRun struct {
	*depot
	argv    []string
	running []*exec.Cmd
}

func newExampleRun(t *testing.T, argv ...string) *exampleRun {
	return &exampleRun{argv: argv, depot: newDepot(t, testcluster.Options{
		Nodes: 3, Partitions: 8, Flags: []string{"--history-budget", "1MiB"},
		Env: []string{"BATON_PASSWORD=" + examplePassword}, Login: client.Options{Password: examplePassword},
	})}
}

func (r *exampleRun) command(more ...string) *exec.Cmd {
	cmd := exec.CommandContext(r.ctx, r.argv[0], slices.Concat(r.argv[1:], more, []string{"--addr", strings.Join(r.Addrs(), ",")})...)
	cmd.Env = append(cmd.Environ(), "BATON_PASSWORD="+examplePassword)
	cmd.Stdout, cmd.Stderr = &bytes.Buffer{}, &bytes.Buffer{}
	return cmd
}

func (r *exampleRun) start(processes int) {
	for range processes {
		cmd := r.command()
		r.must(cmd.Start())
		r.running = append(r.running, cmd)
	}
}

func (r *exampleRun) kill() {
	for _, cmd := range r.running {
		_ = cmd.Process.Kill()
		if _ = cmd.Wait(); cmd.ProcessState.Exited() {
			r.t.Fatalf("it stopped by itself: %s", cmd.Stderr)
		}
	}
	r.running = nil
}

// shop writes keys of every type for a second before and after a fault. Errors change nothing that is compared.
func (r *exampleRun) shop(fault func()) {
	ctx, stop := context.WithCancel(r.ctx)
	var shoppers sync.WaitGroup
	defer shoppers.Wait()
	defer stop()
	shoppers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			n, item, text := rand.IntN(500), fmt.Sprint("item", rand.IntN(4)), fmt.Sprintf("s%d:%d", rand.IntN(5), rand.Int())
			seat, cart, queue, tags, rank := fmt.Sprint("seat:", n), fmt.Sprint("cart:", n%50), fmt.Sprint("queue:", n%20), fmt.Sprint("tags:", n%20), fmt.Sprint("rank:", n%20)
			commands := [][]any{
				{"SET", seat, text}, {"SET", seat, text, "EX", 3600}, {"SET", seat, text, "PX", 50}, {"DEL", seat}, {"EXPIRE", seat, 7200},
				{"HSET", cart, item, text}, {"HDEL", cart, item}, {"EXPIRE", cart, 7200}, {"RPUSH", queue, text, item}, {"LPOP", queue},
				{"LINSERT", queue, "BEFORE", item, text}, {"LSET", queue, 1, text}, {"LREM", queue, 1, item},
				{"SADD", tags, item}, {"SREM", tags, item}, {"ZADD", rank, n, item}, {"ZREM", rank, item},
			}
			r.client.Do(r.ctx, commands[rand.IntN(len(commands))]...)
		}
	})
	time.Sleep(time.Second)
	fault()
	time.Sleep(time.Second)
}

// weather takes the example through kills, failovers, a trim of its positions, a restore and a flush, and leaves it running.
func (r *exampleRun) weather(processes int) {
	for node := range 2 {
		r.start(processes)
		r.shop(func() { r.bounce(node) })
		r.shop(r.kill)
	}
	witness := r.follow(changes.Config{From: changes.Now, UntilNow: true}) // no example is ahead of it
	positions := witness.Positions()
	r.set("padding", 64, 1000, 8000)
	r.delete(len(r.saved))
	r.await("the history is trimmed", func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return n.HistoryBytes > 1<<20 })
	})
	if r.follow(changes.Config{Positions: positions, UntilNow: true}).until(nil).snapshots == 0 {
		r.t.Fatal("no position was trimmed")
	}
	r.start(processes)
	var backup string
	r.shop(func() { backup = r.backUp() })
	r.shop(func() { r.bounce(2) })
	r.restoreInPlace(backup)
	r.shop(func() {})
	// No snapshot follows from here on, so none can mend a change that was skipped or misapplied.
	node := redis.NewClient(&redis.Options{Addr: r.Addrs()[0], Password: examplePassword})
	defer node.Close()
	r.shop(func() {
		for range 3 {
			r.kill()
			r.start(processes)
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(time.Second) // until it is following again
		r.must(node.FlushAll(r.ctx).Err())
	})
	time.Sleep(time.Second) // the last short holds expire
}

// A dumpedKey is a line of --dump.
type dumpedKey struct {
	Key, Type string
	Value     any
	Deadline  int64
}

func (r *exampleRun) read(key string) dumpedKey {
	k := dumpedKey{Key: key, Type: r.client.Type(r.ctx, key).Val()}
	deadline, err := r.client.Do(r.ctx, "PEXPIRETIME", key).Int64()
	r.must(err)
	members := map[string]string{}
	switch k.Deadline, k.Value = max(0, deadline), members; k.Type {
	case "string":
		k.Value = r.client.Get(r.ctx, key).Val()
	case "list":
		k.Value = r.client.LRange(r.ctx, key, 0, -1).Val()
	case "hash":
		k.Value = r.client.HGetAll(r.ctx, key).Val()
	case "set":
		for _, member := range r.client.SMembers(r.ctx, key).Val() {
			members[member] = ""
		}
	default:
		for _, z := range r.client.ZRangeWithScores(r.ctx, key, 0, -1).Val() {
			members[z.Member.(string)] = fmt.Sprint(z.Score)
		}
	}
	return k
}

// compare waits for a process, and checks that it has dumped the cluster's keys with a prefix.
func (r *exampleRun) compare(cmd *exec.Cmd, prefix string) {
	r.t.Helper()
	if cmd.Process == nil {
		r.must(cmd.Start())
	}
	if cmd.ProcessState == nil {
		if err := cmd.Wait(); err != nil {
			r.t.Fatalf("%v: %s", err, cmd.Stderr)
		}
	}
	got, want := map[string]string{}, map[string]string{}
	for line := range bytes.Lines(cmd.Stdout.(*bytes.Buffer).Bytes()) {
		if line[0] == '{' {
			var k dumpedKey
			r.must(json.Unmarshal(line, &k))
			got[k.Key] = fmt.Sprint(k)
		}
	}
	for _, addr := range r.Addrs() {
		node := redis.NewClient(&redis.Options{Addr: addr, Password: examplePassword})
		defer node.Close()
		keys, err := node.Keys(r.ctx, prefix+"*").Result()
		r.must(err)
		for _, key := range keys {
			want[key] = fmt.Sprint(r.read(key))
		}
	}
	if len(want) == 0 || !maps.Equal(got, want) {
		maps.DeleteFunc(got, func(key, value string) bool {
			same := want[key] == value
			if same {
				delete(want, key)
			}
			return same
		})
		r.t.Errorf("only the example has %v\nonly the cluster has %v", got, want)
	}
}

func TestIndexerEqualsTheCluster(t *testing.T) {
	r := newExampleRun(t, buildExample(t, "indexer"), "--dir", filepath.Join(t.TempDir(), "index"))
	r.weather(1)
	r.kill()
	r.compare(r.command("--dump"), "")
	r.compare(r.command("--search", "cart"), "cart:")
}

func TestFraudScorerEqualsTheCluster(t *testing.T) {
	r := newExampleRun(t, buildExample(t, "fraud"), "--db", filepath.Join(t.TempDir(), "fraud?.db"))
	r.weather(2)
	r.kill()
	r.compare(r.command("--dump"), "seat:")

	// A restore that it sleeps through loses the commits that would have shown it to be ahead.
	backup := r.backUp()
	r.shop(func() {})
	time.Sleep(time.Second)
	r.compare(r.command("--dump"), "seat:")
	r.restoreInPlace(backup)
	r.compare(r.command("--dump"), "seat:")

	// A new database starts over, though the name has positions.
	fresh := r.command("--db", filepath.Join(t.TempDir(), "new.db"), "--dump", "--limit", "1")
	r.compare(fresh, "seat:")
	if flagged := fmt.Sprint(fresh.Stderr); !strings.Contains(flagged, "seats=2") || strings.Contains(flagged, "seats=1\n") {
		t.Errorf("with a limit of 1, it flagged:\n%s", flagged)
	}
}
