package e2e_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

const examplePassword = "the examples' password"

// An exampleRun is one of the programs in examples/, beside a cluster.
type exampleRun struct {
	*depot
	argv    []string
	running []*exec.Cmd
	urls    []string // of those
}

func newExampleRun(t *testing.T, argv ...string) *exampleRun {
	return &exampleRun{argv: argv, depot: newDepot(t, testcluster.Options{
		Nodes: 3, Partitions: 8, Flags: []string{"--history-budget", "1MiB"},
		Env: []string{"BATON_PASSWORD=" + examplePassword}, Login: client.Options{Password: examplePassword},
	})}
}

func (r *exampleRun) start(processes int) {
	for range processes {
		cmd := exec.CommandContext(r.ctx, r.argv[0], slices.Concat(r.argv[1:], []string{"--addr", strings.Join(r.Addrs(), ",")})...)
		cmd.Env, cmd.Stderr = append(cmd.Environ(), "BATON_PASSWORD="+examplePassword), &bytes.Buffer{}
		out, err := cmd.StdoutPipe()
		r.must(err)
		r.must(cmd.Start())
		var url string
		_, err = fmt.Fscanln(out, &url)
		r.must(err)
		r.running, r.urls = append(r.running, cmd), append(r.urls, url)
	}
}

func (r *exampleRun) kill() {
	for len(r.running) > 0 {
		r.killOne()
	}
}

// killOne returns what the process has logged.
func (r *exampleRun) killOne() string {
	cmd := r.running[0]
	r.running, r.urls = r.running[1:], r.urls[1:]
	_ = cmd.Process.Kill()
	if _ = cmd.Wait(); cmd.ProcessState.Exited() {
		r.t.Fatalf("it stopped by itself: %s", cmd.Stderr)
	}
	return fmt.Sprint(cmd.Stderr)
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
			seat, cart, queue, tags, rank := fmt.Sprintf("seat:{%d}:%d", n%20, n), fmt.Sprint("cart:", n%50), fmt.Sprint("queue:", n%20), fmt.Sprint("tags:", n%20), fmt.Sprint("rank:", n%20)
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
func (r *exampleRun) weather(processes int, check func()) {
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
	soon(r.t, "a position to be trimmed", func() bool { // the padding may still have been in the journals
		m := r.follow(changes.Config{Positions: positions, UntilNow: true}).until(nil)
		m.Close()
		return m.snapshots > 0
	})
	r.start(processes)
	var backup string
	r.shop(func() { backup = r.backUp() })
	r.shop(func() { r.bounce(2) })
	r.restoreInPlace(backup)
	r.shop(func() {})
	time.Sleep(time.Second)
	check()
	// No snapshot follows the flush, so none can mend a change that was skipped or misapplied.
	node := redis.NewClient(&redis.Options{Addr: r.Addrs()[0], Password: examplePassword})
	defer node.Close()
	r.shop(func() {
		for range 3 {
			r.killOne()
			r.start(1)
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(time.Second) // until it is following again
		r.must(node.FlushAll(r.ctx).Err())
	})
	time.Sleep(time.Second) // the last short holds expire
	check()
}

// A dumpedKey is a line of an example's answer.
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

// listed returns the keys that the processes list at these paths, and whether any came twice.
func (r *exampleRun) listed(paths []string) (keys map[string]string, twice bool) {
	keys = map[string]string{}
	for _, url := range r.urls {
		for _, path := range paths {
			response, err := http.Get(url + path)
			r.must(err)
			for lines := json.NewDecoder(response.Body); lines.More(); {
				var k dumpedKey
				r.must(lines.Decode(&k))
				twice = twice || keys[k.Key] != ""
				keys[k.Key] = fmt.Sprint(k)
			}
			response.Body.Close()
		}
	}
	return keys, twice
}

// compare waits until the processes between them list each of the cluster's keys that match a pattern, once.
func (r *exampleRun) compare(pattern string, paths ...string) {
	r.t.Helper()
	want := map[string]string{}
	for _, addr := range r.Addrs() {
		node := redis.NewClient(&redis.Options{Addr: addr, Password: examplePassword})
		defer node.Close()
		keys, err := node.Keys(r.ctx, pattern).Result()
		r.must(err)
		for _, key := range keys {
			want[key] = fmt.Sprint(r.read(key))
		}
	}
	got, twice := r.listed(paths)
	for began := time.Now(); (twice || !maps.Equal(got, want)) && time.Since(began) < 20*time.Second; got, twice = r.listed(paths) {
		time.Sleep(100 * time.Millisecond)
	}
	if twice {
		r.t.Error("two processes hold the same key")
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
	r := newExampleRun(t, buildExample(t, "indexer"), "--prefix", "seat:,cart:,queue:,tags:,rank:")
	r.weather(2, func() {
		r.compare("*", "/search?q=seat", "/search?q=cart", "/search?q=queue", "/search?q=tags", "/search?q=rank")
		r.compare("cart:*", "/search?q=Cart")
	})
	if found, _ := r.listed([]string{"/search?q=nothing", "/search?q=cart+queue"}); len(found) > 0 {
		t.Errorf("it found %v", found)
	}
	// A search finds a key by its present words only.
	r.must(r.client.Set(r.ctx, "cart:x", "red hat", 0).Err())
	r.must(r.client.Set(r.ctx, "cart:y", "red shoe", 0).Err())
	r.must(r.client.Set(r.ctx, "other:y", "red shoe", 0).Err())
	r.compare("cart:[xy]", "/search?q=red")
	r.must(r.client.Set(r.ctx, "cart:x", "blue shoe", 0).Err())
	r.compare("cart:y", "/search?q=red")
	r.compare("cart:x", "/search?q=shoe+blue")
}

func TestFraudScorerEqualsTheCluster(t *testing.T) {
	r := newExampleRun(t, buildExample(t, "fraud"), "--limit", "1")
	r.weather(2, func() { r.compare("seat:*", "/holds") })
	r.killOne()
	r.compare("seat:*", "/holds")

	for _, command := range [][]any{
		{"SET", "seat:{a}:1", "ann:1"}, {"SET", "seat:{a}:2", "ann:2"},
		{"SET", "seat:{a}:3", "bo:1"}, {"SET", "seat:{b}:3", "bo:2"}, {"DEL", "seat:{a}:3"}, {"SET", "seat:{a}:4", "bo:3"}, {"SET", "seat:{a}:4", "bo:4"},
	} {
		r.must(r.client.Do(r.ctx, command...).Err())
	}
	r.compare("seat:*", "/holds")
	if flagged := r.killOne(); !strings.Contains(flagged, "shopper=ann section=a seats=2") || strings.Contains(flagged, "shopper=bo") {
		t.Errorf("with a limit of 1, it flagged:\n%s", flagged)
	}
}
