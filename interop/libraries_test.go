//go:build interop

package interop

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"example.com/baton/internal/testing/testcluster/wire"
	"example.com/baton/interop/drivers"
)

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("waited %v for %s", patience, what)
		}
	}
}

// newGoRedis returns a client that fetches the map again at that interval, or with 0 once a minute.
func newGoRedis(t *testing.T, c *wire.Cluster, reload time.Duration) *redis.ClusterClient {
	logging.Disable()
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs(), ClusterStateReloadInterval: reload})
	t.Cleanup(func() { client.Close() })
	return client
}

func TestExpressKeepsALoginAcrossFailover(t *testing.T) {
	c := wire.New(t)
	get := startExpress(t, c.Addrs()...).newBrowser()
	// A page may fail during the failover, but never show the wrong user.
	expect := func(want string) {
		t.Helper()
		eventually(t, "the shop to answer", func() bool {
			status, user := get("/me")
			if status == http.StatusOK && user != want {
				t.Fatalf("the shop greets %q, want %q", user, want)
			}
			return status == http.StatusOK
		})
	}
	expect("nobody")
	_, id := get("/login/ada")
	key := "sess:" + id
	c.Dial(key).Want(":1", "EXISTS", key)
	victim := c.Active(key)
	victim.Kill()
	expect("ada")
	if status, body := get("/logout"); status != http.StatusOK {
		t.Fatalf("logging out gave %d %s", status, body)
	}
	c.Revive(victim)
	expect("nobody")
}

func TestRedsyncNeverGrantsALockTwice(t *testing.T) {
	c := wire.New(t)
	// A lock that is held while its node fails stays held.
	locks := redsync.New(goredis.NewPool(newGoRedis(t, c, 0)))
	held := locks.NewMutex("{seat}held", redsync.WithExpiry(time.Hour))
	c.Must(held.Lock())

	var holders, grants atomic.Int64
	ctx, stop := context.WithCancel(t.Context())
	var rivals sync.WaitGroup
	defer rivals.Wait()
	defer stop()
	for range 6 {
		// redsync gives up on a dead node before go-redis does, which then never asks for the map by itself.
		locks := redsync.New(goredis.NewPool(newGoRedis(t, c, 500*time.Millisecond)))
		rivals.Go(func() {
			for ctx.Err() == nil {
				if locks.NewMutex(held.Name()).TryLockContext(ctx) == nil {
					t.Error("the lock that is held throughout was granted again")
				}
				// One that a failover leaves ownerless frees itself after the default 8 s.
				lock := locks.NewMutex("{seat}contested")
				if lock.TryLockContext(ctx) != nil {
					continue
				}
				if holders.Add(1) > 1 {
					t.Error("the contested lock has two holders")
				}
				time.Sleep(5 * time.Millisecond)
				holders.Add(-1)
				grants.Add(1)
				_, _ = lock.UnlockContext(ctx)
			}
		})
	}
	progress := func() {
		target := grants.Load() + 50
		eventually(t, "the lock to change hands", func() bool { return grants.Load() > target })
	}
	progress()
	victim := c.Active("{seat}")
	victim.Kill()
	progress()
	c.Revive(victim)
	victim = c.Active("{seat}")
	victim.Freeze()
	c.Partition("{seat}")
	victim.Thaw() // it wakes with requests in hand, believing that it is still the active
	progress()
	eventually(t, "the first holder to find its lock", func() bool { ok, _ := held.Extend(); return ok })
}

const quota = 50

// checkLimiter spends two quotas across a failover. take reports whether a request was
// allowed. Both users share a slot.
func checkLimiter(t *testing.T, c *wire.Cluster, take func(user string) (allowed bool, err error)) {
	const callers = 4
	spend := func(user string, requests int, midway func()) (allowed, failed int64) {
		var granted, errs, answered atomic.Int64
		var group sync.WaitGroup
		for range callers {
			group.Go(func() {
				for left, start := requests/callers, time.Now(); left > 0 && time.Since(start) < patience; {
					ok, err := take(user)
					if err != nil {
						errs.Add(1)
						time.Sleep(500 * time.Millisecond)
						continue
					}
					if left--; ok {
						granted.Add(1)
					}
					if answered.Add(1) == quota/2 {
						midway()
					}
				}
			})
		}
		group.Wait()
		if answered.Load() != int64(requests) {
			t.Fatalf("only %d of %d requests were answered", answered.Load(), requests)
		}
		return granted.Load(), errs.Load()
	}
	before, _ := spend("{user}calm", 20, func() {})

	// Only a request that was in flight at the kill can be counted twice, or counted and not answered.
	victim := c.Active("{user}")
	if allowed, failed := spend("{user}busy", 2*quota, victim.Kill); allowed > quota || allowed < quota-callers {
		t.Errorf("with %d errors, %d requests were allowed on a quota of %d", failed, allowed, quota)
	}
	if after, _ := spend("{user}calm", 2*quota, func() {}); before != 20 || before+after != quota {
		t.Errorf("%d requests were allowed before the failover and %d after, on a quota of %d", before, after, quota)
	}
}

func TestRateLimiterFlexibleCountsCorrectly(t *testing.T) {
	c := wire.New(t)
	get := startExpress(t, c.Addrs()...).newBrowser()
	checkLimiter(t, c, func(user string) (bool, error) {
		status, body := get("/quota/" + user)
		if _, err := strconv.Atoi(body); err != nil {
			return false, fmt.Errorf("status %d: %s", status, body)
		}
		return status == http.StatusOK, nil
	})
}

func TestRedisRateCountsCorrectly(t *testing.T) {
	c := wire.New(t)
	limiter := redis_rate.NewLimiter(newGoRedis(t, c, 0))
	checkLimiter(t, c, func(user string) (bool, error) {
		result, err := limiter.Allow(t.Context(), user, redis_rate.Limit{Rate: 1, Period: time.Hour, Burst: quota})
		return err == nil && result.Allowed == 1, err
	})
}

// The rest is work for TestNoApplicationNoticesAFault, in which every request must succeed and count once.

// ownKey gives a caller its keys in turn, and says how often it has had this one, this time included.
func ownKey(prefix string, caller, number int) (key string, uses int) {
	return fmt.Sprint(prefix, drivers.Tag(number%drivers.Lanes), caller), number/drivers.Lanes + 1
}

func (s shop) spendQuotas(prefix string) work {
	get := s.newBrowser()
	return drivers.Gather(func(caller, number int) error {
		user, uses := ownKey(prefix, caller, number)
		if status, body := get("/quota/" + url.PathEscape(user)); body != strconv.Itoa(uses) {
			return fmt.Errorf("request %d of %s gave %d %.200q", uses, user, status, body)
		}
		return nil
	})
}

func spendRates(client *redis.Client, prefix string) work {
	const burst = 100_000
	limiter := redis_rate.NewLimiter(client)
	return drivers.Gather(func(caller, number int) error {
		user, uses := ownKey(prefix, caller, number)
		result, err := limiter.Allow(context.Background(), user, redis_rate.Limit{Rate: 1, Period: time.Hour, Burst: burst})
		// The first request leaves a whole number, which rounding may take just under.
		if err == nil && uses > 1 && result.Remaining != burst-uses {
			return fmt.Errorf("request %d of %s left %d of %d", uses, user, result.Remaining, burst)
		}
		return err
	})
}

func takeLocks(client *redis.Client, prefix string) work {
	locks := redsync.New(goredis.NewPool(client))
	return drivers.Gather(func(caller, number int) error {
		name, _ := ownKey(prefix, caller, number)
		lock := locks.NewMutex(name)
		if err := lock.Lock(); err != nil {
			return err
		}
		_, err := lock.Unlock() // which fails if it runs twice
		return err
	})
}
