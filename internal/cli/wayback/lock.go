package wayback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/internal/cli/redisio"
)

// The lock is the operator's work: on each server, one user alone may write, and nothing is evicted. See also defaultuser.go.

// An unlocked says how a server is open to changes from elsewhere.
type unlocked string

func (u unlocked) Error() string { return string(u) }

// checkLock returns an unlocked unless every primary is locked. mayLeak is as for checkWriters.
func (l *links) checkLock(mayLeak bool) (looks, error) {
	seen := looks{}
	for _, c := range l.conns {
		leaks, err := checkWriters(c, mayLeak)
		if err != nil {
			return nil, err
		}
		reply, err := c.Call("INFO", "all")
		info := redisio.ParseInfo(reply)
		switch policy := info["maxmemory_policy"]; {
		case err != nil:
			return nil, err
		case info["role"] != "master":
			return nil, fmt.Errorf("%s is no longer a primary", c.Addr)
		case policy != "noeviction":
			return nil, unlocked(fmt.Sprintf("%s may evict keys, since its maxmemory-policy is %s and not noeviction", c.Addr, policy))
		}
		if seen[info["run_id"]], err = lookAt(c, info, leaks); err != nil {
			return nil, err
		}
	}
	return seen, nil
}

// checkWaiters is for servers before Redis 7.2, which let a pop that was waiting before the lock take its element.
func checkWaiters(c *redisio.Conn) error {
	reply, err := c.Call("INFO")
	info := redisio.ParseInfo(reply)
	if info.Int("blocked_clients") > 0 && !info.Since(7, 2) {
		return fmt.Errorf("a client is blocked on %s, and may yet pop an element: end it with CLIENT KILL", c.Addr)
	}
	return err
}

// checkRedis fails unless Redis still has the seal, the lock, and every marker that it had.
func (f *follower) checkRedis() error {
	if err := f.checkSeal(); err != nil {
		return err
	}
	if _, err := f.lockHasHeld(); err != nil {
		return err
	}
	return f.read(slices.Collect(maps.Keys(f.markers)))
}

// lockHasHeld fails unless the lock holds now, and reports whether it is sure to have done so ever since the seal.
func (f *follower) lockHasHeld() (sure bool, _ error) {
	seen, err := f.checkLock(f.seal.Looks.ofEarlierRelease())
	if why, lifted := errors.AsType[unlocked](err); lifted {
		return false, ending(why)
	}
	f.seen = seen
	for runID, now := range seen {
		if then, known := f.seal.Looks[runID]; known && now.Evicted > then.Evicted {
			return false, ending("Redis has evicted keys")
		}
	}
	return maps.EqualFunc(seen, f.seal.Looks, look.stayedLocked), err
}

const lockInDoubt = "Redis has restarted, failed over, or had its users or counts changed since it was sealed"

// vouch comes once Redis has every change. It fails unless Redis is sure to have nothing else.
func (f *follower) vouch(ctx context.Context) error {
	if err := cmp.Or(f.cluster.readClock(ctx), f.checkClocks(ctx)); err != nil {
		return err
	}
	sure, err := f.lockHasHeld()
	if err != nil || sure {
		return err
	}
	return backoff.Permanent(errors.New("the way back has caught up, but " + lockInDoubt +
		": only baton import --verify can show that nothing else has written to it"))
}
