//go:build interop

package interop

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"github.com/redis/rueidis/rueidisaside"
	"github.com/redis/rueidis/rueidislock"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/interop/drivers"
)

// cachedKeys is enough for every node to serve some.
const cachedKeys = 24

// A cachedGet reads a key through a client's cache.
type cachedGet func(ctx context.Context, key string) (string, error)

// startCaches connects each client that can cache, on the options in docs/recipes.md. No entry lapses during a test.
func startCaches(t *testing.T, addr string) map[string]cachedGet {
	goRedis := redis.NewClient(&redis.Options{Addr: addr, Protocol: 3, ClientSideCacheConfig: &redis.ClientSideCacheConfig{}})
	t.Cleanup(func() { goRedis.Close() })
	options := rueidis.ClientOption{InitAddress: []string{addr}, PipelineMultiplex: -1} // since each connection has its own cache
	plain, err := rueidis.NewClient(options)
	must(t, err)
	t.Cleanup(plain.Close)
	aside, err := rueidisaside.NewClient(rueidisaside.ClientOption{ClientOption: options})
	must(t, err)
	t.Cleanup(aside.Close)
	all := map[string]cachedGet{
		"go-redis": func(ctx context.Context, key string) (string, error) { return goRedis.Get(ctx, key).Result() },
		"rueidis": func(ctx context.Context, key string) (string, error) {
			return plain.DoCache(ctx, plain.B().Get().Key(key).Cache(), time.Hour).ToString()
		},
		"rueidisaside": func(ctx context.Context, key string) (string, error) { return aside.Get(ctx, time.Hour, key, nil) },
	}
	must(t, installJS())
	for name, program := range map[string][2]string{"node-redis": {"node", drivers.Path("js", "caching.js")}, "redis-py": {"python3", drivers.Path("python", "caching.py")}} {
		client, err := drivers.Launch(drivers.Options{Addrs: []string{addr}}, program[0], program[1])
		must(t, err)
		t.Cleanup(client.Close)
		all[name] = func(ctx context.Context, key string) (string, error) {
			reply, err := client.Do(ctx, drivers.Request{Keys: []string{key}})
			return strings.Join(reply, ","), err
		}
	}
	loaded, err := aside.Get(patiently(t), time.Hour, "aside", func(context.Context, string) (string, error) { return "loaded", nil })
	if loaded != "loaded" {
		t.Fatalf("rueidisaside gave %q, %v", loaded, err)
	}
	return all
}

// calls returns how often a gateway has been sent a command.
func calls(t *testing.T, gateway *redis.Client, command string) (n int) {
	info, err := gateway.Info(patiently(t), "commandstats").Result()
	must(t, err)
	if m := regexp.MustCompile(`cmdstat_` + command + `:calls=(\d+)`).FindStringSubmatch(info); m != nil {
		_, _ = fmt.Sscan(m[1], &n)
	}
	return n
}

// awaitCached waits until a client gives a value for every key, and has asked the gateway for none of them.
func awaitCached(t *testing.T, gateway *redis.Client, name string, get cachedGet, want string) {
	for ctx := patiently(t); ; time.Sleep(10 * time.Millisecond) {
		before, problem := calls(t, gateway, "get"), ""
		for i := range cachedKeys {
			if got, err := get(ctx, fmt.Sprint("map", i)); got != want {
				problem = fmt.Sprintf("gives %q, %v", got, err)
			}
		}
		if time.Sleep(10 * time.Millisecond); problem == "" && calls(t, gateway, "get") == before {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("%s does not cache %q: %s", name, want, problem)
		}
	}
}

func newLocker(t *testing.T, addr string) rueidislock.Locker {
	locker, err := rueidislock.NewLocker(rueidislock.LockerOption{
		ClientOption: rueidis.ClientOption{InitAddress: []string{addr}}, NoLoopTracking: true,
		KeyValidity: time.Hour, TryNextAfter: patience, // so only an invalidation can pass the lock on
	})
	must(t, err)
	t.Cleanup(locker.Close)
	return locker
}

func TestNoClientsCacheKeepsAStaleValue(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 8})
	g, err := c.StartGateway(t.Context(), testcluster.HandoverFlag, "--timeout=20s")
	must(t, err)
	writer := redis.NewClient(&redis.Options{Addr: g.Addr, ReadTimeout: patience})
	t.Cleanup(func() { writer.Close() })
	caches, lockers := startCaches(t, g.Addr), [2]rueidislock.Locker{newLocker(t, g.Addr), newLocker(t, g.Addr)}
	held, unlock, err := lockers[0].WithContext(t.Context(), "sale")
	must(t, err)

	turn := 0
	change := func(value string) {
		for i := range cachedKeys {
			must(t, writer.Set(patiently(t), fmt.Sprint("map", i), value, 0).Err())
		}
		for name, get := range caches {
			awaitCached(t, writer, name, get, value)
		}
	}
	// through has a rival wait for the lock meanwhile, and then take it.
	through := func(name string, fault func() (mend func())) {
		turn++
		taken, release := make(chan error, 1), unlock
		wasHeld, scripts := held, calls(t, writer, "evalsha")
		go func() {
			var err error
			held, unlock, err = lockers[turn%2].WithContext(t.Context(), "sale")
			taken <- err
		}()
		mend := fault()
		change("during " + name)
		if len(taken) > 0 || wasHeld.Err() != nil {
			t.Fatalf("the lock was lost during %s", name)
		}
		if n := calls(t, writer, "evalsha") - scripts; n > 100 {
			t.Errorf("the lockers ran %d scripts during %s, so they hear of their own", n, name)
		}
		release()
		select {
		case err := <-taken:
			must(t, err)
		case <-patiently(t).Done():
			t.Fatalf("the rival was not told that the lock is free, after %s", name)
		}
		mend()
		must(t, c.WaitHealthy(t.Context()))
		change("after " + name)
	}

	change("at first")
	through("a kill", func() func() {
		c.Node(0).Kill()
		return func() { must(t, c.Node(0).Restart(t.Context())) }
	})
	through("a freeze", func() func() {
		c.Node(1).Freeze()
		return c.Node(1).Thaw
	})
	through("a handover", func() func() {
		old, err := g.Replace(t.Context())
		must(t, err)
		t.Cleanup(func() { old.Signal(syscall.SIGKILL) })
		return func() { must(t, old.Wait()) }
	})
	unlock()
}
