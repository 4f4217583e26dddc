package examples

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/testing/testcluster"
)

// build returns a new folder that holds the examples' programs.
func build(ctx context.Context) (string, error) {
	dir, err := os.MkdirTemp("", "baton-examples-")
	if err != nil {
		return "", err
	}
	if out, err := exec.CommandContext(ctx, "go", "build", "-C", "examples", "-o", dir, "./...").CombinedOutput(); err != nil {
		return dir, fmt.Errorf("build the examples, from the project's top folder: %w\n%s", err, out)
	}
	return dir, nil
}

// A group is the processes of one example, and their figures.
type group struct {
	name, follows string
	listings      map[string]string // for each prefix that it keeps, the path that lists those keys
	members       []*member
	partitions    int

	changesPerSecond, cores float64 // in the calm
	lag                     load.Histogram
	takeover                time.Duration // from the death until the others had all its partitions
}

type member struct {
	*exec.Cmd
	url  string
	seen map[int64]int64 // the lags that it had reported when last asked
}

// lagReport is the answer to GET /lag.
type lagReport struct {
	Changes    map[int64]int64
	Partitions []int // that it owns
}

func (g *group) start(ctx context.Context, programs string, c rig.Baton) error {
	for range *processes {
		m := &member{Cmd: exec.CommandContext(ctx, "taskset", "--cpu-list", *cpus, filepath.Join(programs, g.name),
			"--addr", strings.Join(c.Addrs(), ","), "--prefix", g.follows)}
		m.SysProcAttr = testcluster.EndWithParent()
		out, err := m.StdoutPipe()
		if err == nil {
			err = m.Start()
		}
		if err != nil {
			return err
		}
		g.members = append(g.members, m)
		if _, err := fmt.Fscanln(out, &m.url); err != nil {
			return fmt.Errorf("start %s: %w", g.name, err)
		}
	}
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	g.partitions, g.lag = len(status.Partitions), load.NewHistogram()
	return g.awaitShares(ctx)
}

// awaitShares returns once every member owns some partitions, and each partition has one owner.
func (g *group) awaitShares(ctx context.Context) error {
	for {
		if _, shared, err := g.collect(ctx); err != nil || shared {
			return err
		}
		if err := client.Pause(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
}

func (g *group) stop() {
	for _, m := range g.members {
		m.kill()
	}
}

func (m *member) kill() {
	_ = m.Process.Kill()
	_ = m.Wait()
}

// get decodes each line of an answer.
func get[T any](ctx context.Context, url string, each func(T)) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); lines.More(); {
		var line T
		if err := lines.Decode(&line); err != nil {
			return err
		}
		each(line)
	}
	return nil
}

// collect adds the lags since the last call to g.lag, and returns how many those are.
func (g *group) collect(ctx context.Context) (count int64, shared bool, err error) {
	var owned []int
	shared = true
	for _, m := range g.members {
		err = errors.Join(err, get(ctx, m.url+"/lag", func(r lagReport) {
			for ms, n := range r.Changes {
				count += n - m.seen[ms]
				g.record(time.Duration(ms)*time.Millisecond, n-m.seen[ms])
			}
			m.seen, owned, shared = r.Changes, append(owned, r.Partitions...), shared && len(r.Partitions) > 0
		}))
	}
	slices.Sort(owned)
	return count, shared && len(owned) == g.partitions && len(slices.Compact(owned)) == g.partitions, err
}

func (g *group) record(lag time.Duration, changes int64) {
	for range changes {
		g.lag.Record(int64(lag))
	}
}

func (g *group) watchCalm(ctx context.Context) error {
	if _, _, err := g.collect(ctx); err != nil {
		return err
	}
	began := time.Now()
	g.lag = load.NewHistogram()
	var pids []int
	for _, m := range g.members {
		pids = append(pids, m.Process.Pid)
	}
	cores, err := rig.CoresOf(ctx, pids, *phase)
	seconds := time.Since(began).Seconds()
	count, _, unanswered := g.collect(ctx)
	g.changesPerSecond, g.cores = float64(count)/seconds, cores
	return errors.Join(err, unanswered)
}

// loseOne kills a process. Until the takeover ends, its partitions' changes reach only standbys, which
// time none and answer for none. So each of those is counted as late by the whole takeover.
func (g *group) loseOne(ctx context.Context) error {
	victim := g.members[0]
	var share float64
	if err := get(ctx, victim.url+"/lag", func(r lagReport) { share = float64(len(r.Partitions)) / float64(g.partitions) }); err != nil {
		return err
	}
	if _, _, err := g.collect(ctx); err != nil {
		return err
	}
	died := time.Now()
	victim.kill()
	g.members = g.members[1:]
	if err := g.awaitShares(ctx); err != nil {
		return err
	}
	g.takeover = time.Since(died)
	g.record(g.takeover, int64(g.takeover.Seconds()*g.changesPerSecond*share))
	return client.Pause(ctx, *phase)
}

// A key is what the comparison looks at.
type key struct {
	Key      string
	Value    any
	Deadline int64
}

// compare checks the members' keys against the cluster's, leaving out those that expire meanwhile.
func (g *group) compare(ctx context.Context, c rig.Baton) (keys int, _ error) {
	want, err := read(ctx, c, slices.Collect(maps.Keys(g.listings)))
	var got []key
	for _, m := range g.members {
		for _, path := range g.listings {
			err = errors.Join(err, get(ctx, m.url+path, func(k key) { got = append(got, k) }))
		}
	}
	now := time.Now().UnixMilli()
	lasting := func(keys []key) (lines []string) {
		for _, k := range keys {
			if k.Deadline == 0 || k.Deadline > now {
				lines = append(lines, fmt.Sprint(k))
			}
		}
		slices.Sort(lines)
		return lines
	}
	has, should := lasting(got), lasting(want)
	if err == nil && (len(should) == 0 || !slices.Equal(has, should)) {
		err = fmt.Errorf("its %d keys differ from the cluster's %d", len(has), len(should))
	}
	return len(should), err
}

// read asks the nodes for an on-sale's keys with these prefixes, which are strings and, for carts, hashes.
func read(ctx context.Context, c rig.Baton, prefixes []string) (keys []key, _ error) {
	app := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs(), ReadTimeout: time.Minute})
	defer app.Close()
	var names []string
	for _, addr := range c.Addrs() {
		node := redis.NewClient(&redis.Options{Addr: addr, ReadTimeout: time.Minute})
		defer node.Close()
		for _, prefix := range prefixes {
			found, err := node.Keys(ctx, prefix+"*").Result()
			if names = append(names, found...); err != nil {
				return nil, err
			}
		}
	}
	slices.Sort(names)
	for chunk := range slices.Chunk(slices.Compact(names), 2000) {
		pipe := app.Pipeline()
		for _, name := range chunk {
			if pipe.Do(ctx, "PEXPIRETIME", name); strings.HasPrefix(name, "cart:") {
				pipe.HGetAll(ctx, name)
			} else {
				pipe.MGet(ctx, name)
			}
		}
		replies, err := pipe.Exec(ctx)
		if err != nil {
			return nil, err
		}
		for i, name := range chunk {
			k := key{Key: name}
			if fields, ok := replies[2*i+1].(*redis.MapStringStringCmd); ok {
				k.Value = fields.Val()
			} else {
				k.Value = replies[2*i+1].(*redis.SliceCmd).Val()[0]
			}
			const absent = -2
			if deadline, _ := replies[2*i].(*redis.Cmd).Int64(); deadline != absent {
				k.Deadline = max(deadline, 0)
				keys = append(keys, k)
			}
		}
	}
	return keys, nil
}
