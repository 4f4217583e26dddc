package follow

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/store"
)

// A stray is a key that only one side has. This file lists them, and redis_suspects.go judges them.
type stray bool

const (
	foreignKey stray = true  // Redis has it
	missingKey stray = false // the cluster has it
)

const (
	pageKeys = 1000
	// shortLife is the lifetime below which a key is no stray: each side expires it by its own clock.
	shortLife = time.Minute
)

// sides are the connections to Redis and to the cluster, and the ways that say which keys are followed.
type sides struct {
	*redisLinks
	cluster *clusterReader
	ways    map[int]*way // by database
}

// apart returns sides with no connections yet, which another goroutine may use.
func (s *sides) apart() *sides {
	ways := map[int]*way{}
	for database, w := range s.ways {
		ways[database] = &way{Prefixes: w.Prefixes}
	}
	cluster := *s.cluster
	cluster.conns = map[string]*redisio.Conn{}
	return &sides{&redisLinks{redis: s.redis, databases: s.databases}, &cluster, ways}
}

// failed reports whether a connection to Redis has.
func (s *sides) failed() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.conns)), func(c *redisio.Conn) bool { return c.Err() != nil })
}

// scan calls visit with pages of the keys in a database of Redis that the sink follows, and the connection that they came by.
func (s *sides) scan(database int, visit func(*redisio.Conn, [][]byte) error) error {
	for _, p := range s.primaries {
		if p.Keys[database] > 0 {
			if err := s.scanAt(s.conns[p.Addr], database, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *sides) scanAt(c *redisio.Conn, database int, visit func(*redisio.Conn, [][]byte) error) error {
	return c.Scan(database, func(keys [][]byte) error {
		return visit(c, slices.DeleteFunc(keys, func(key []byte) bool {
			return !s.ways[database].follows(key) || len(key) > store.MaxKeyBytes || s.serving(resp.Slot(key)) != c
		}))
	})
}

// scanCluster is scan for the other side.
func (s *sides) scanCluster(ctx context.Context, database int, visit func(*redisio.Conn, [][]byte) error) error {
	var scanned []*redisio.Conn
	for _, p := range s.cluster.partitionsOf(database) {
		if s.cluster.unused(p) {
			continue
		}
		c, err := s.cluster.active(ctx, p)
		if err == nil && !slices.Contains(scanned, c) {
			scanned = append(scanned, c)
			node := s.cluster.status.Partition(p).Active
			err = c.Scan(database, func(keys [][]byte) error {
				return visit(c, slices.DeleteFunc(keys, func(key []byte) bool { // a node may list others' keys too
					return !s.ways[database].follows(key) || s.cluster.status.Partition(s.cluster.partitionOf(database, key)).Active != node
				}))
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// holder returns the connection for a key, with its database selected, on the side that has a stray of that kind.
func (s *sides) holder(ctx context.Context, side stray, database int, key []byte) (c *redisio.Conn, err error) {
	if side == foreignKey {
		c = s.serving(resp.Slot(key))
	} else if c, err = s.cluster.active(ctx, s.cluster.partitionOf(database, key)); err != nil {
		return nil, err
	}
	c.Select(database)
	return c, nil
}

// sift returns the keys whose replies to a command pass a test. The side is the one that has a stray of that kind.
func (s *sides) sift(ctx context.Context, side stray, database int, keys [][]byte, command string, passes func(reply any) bool) (passed [][]byte, err error) {
	asked := make([]*redisio.Conn, len(keys))
	for i, key := range keys {
		if asked[i], err = s.holder(ctx, side, database, key); err != nil {
			return nil, err
		}
		asked[i].Add(command, key)
	}
	for i, c := range asked { // all of them, so that a refusal leaves no reply behind
		reply, failure := c.Replies(1)
		if err = cmp.Or(err, failure); err == nil && passes(reply) {
			passed = append(passed, keys[i])
		}
	}
	return passed, err
}

// strays returns those of some keys that are strays just now. A key that Baton could not hold is none.
func (s *sides) strays(ctx context.Context, kind stray, database int, keys [][]byte) (_ [][]byte, err error) {
	if kind == missingKey || !s.cluster.unused(s.cluster.partitionOf(database, nil)) {
		if keys, err = s.sift(ctx, !kind, database, keys, "EXISTS", func(reply any) bool { return reply == int64(0) }); err != nil {
			return nil, err
		}
	}
	keys, err = s.sift(ctx, kind, database, keys, "PTTL", lasts)
	if err == nil {
		keys, err = s.withoutShortHashes(ctx, kind, database, keys)
	}
	if err != nil || kind == missingKey {
		return keys, err
	}
	if keys, err = s.sift(ctx, kind, database, keys, "TYPE", redisio.Holdable); err != nil {
		return nil, err
	}
	return s.notOver(resp.MaxValueBytes, database, keys), nil
}

// notOver leaves out the keys that take more than so many bytes in Redis.
func (s *sides) notOver(bytes int64, database int, keys [][]byte) [][]byte {
	for _, key := range keys {
		s.connOf(group{database, resp.Slot(key)}).Add("MEMORY", []byte("USAGE"), key, []byte("SAMPLES"), []byte("0"))
	}
	return slices.DeleteFunc(keys, func(key []byte) bool { // not every user may ask
		return redisio.Int(s.serving(resp.Slot(key)).Reply()) > bytes
	})
}

func lasts(pttl any) bool { return pttl == int64(-1) || redisio.Int(pttl) > shortLife.Milliseconds() }

// withoutShortHashes leaves out the hashes that will go with their last field, though they have no deadline of their own.
func (s *sides) withoutShortHashes(ctx context.Context, side stray, database int, keys [][]byte) ([][]byte, error) {
	hashes, err := s.sift(ctx, side, database, keys, "TYPE", func(t any) bool { return string(redisio.Bytes(t)) == "hash" })
	if err != nil {
		return nil, err
	}
	short := map[string]bool{}
	for _, key := range hashes {
		c, err := s.holder(ctx, side, database, key)
		if err != nil {
			return nil, err
		}
		lasting, err := hasLastingField(c, string(key))
		if err != nil && (side == missingKey || c.Err() != nil) { // an older Redis refuses, and has no deadlines on fields
			return nil, err
		}
		short[string(key)] = err == nil && !lasting
	}
	return slices.DeleteFunc(keys, func(key []byte) bool { return short[string(key)] }), nil
}

func hasLastingField(c *redisio.Conn, key string) (bool, error) {
	for cursor := "0"; ; {
		page, err := c.Call("HSCAN", key, cursor, "COUNT", "100", "NOVALUES")
		if err != nil {
			return false, err
		}
		if fields := redisio.Items(redisio.Item(page, 1)); len(fields) > 0 {
			args := []string{key, "FIELDS", strconv.Itoa(len(fields))}
			for _, field := range fields {
				args = append(args, string(redisio.Bytes(field)))
			}
			if lives, err := c.Call("HPTTL", args...); err != nil || slices.ContainsFunc(redisio.Items(lives), lasts) {
				return true, err
			}
		}
		if cursor = string(redisio.Bytes(redisio.Item(page, 0))); cursor == "0" {
			return false, nil
		}
	}
}

// A listing says how to list strays.
type listing struct {
	kind stray
	// most ends a database's early. With shed, the keys that Redis has since deleted are first taken off the list.
	most  int
	shed  bool
	pause time.Duration // after each page
}

var errEnough = errors.New("enough strays have been listed")

// list returns the strays of each followed partition, on connections of its own that end with ctx. If it fails, or a database
// has too many, it returns those that it has met so far.
func (s *sides) list(ctx context.Context, how listing) (all suspects, err error) {
	s, all = s.apart(), suspects{}
	defer s.hangUp()
	defer s.cluster.hangUp()
	if err := s.connect(ctx); err != nil {
		return all, err
	}
	for _, database := range slices.Sorted(maps.Keys(s.ways)) {
		found := suspects{}
		for _, p := range s.cluster.partitionsOf(database) {
			found[p] = &suspicion{keys: map[string]bool{}}
		}
		err := s.listDatabase(ctx, how, database, found)
		for p, of := range found {
			all[p], of.whole = of, err == nil
		}
		if err != nil && !errors.Is(err, errEnough) {
			return all, err
		}
	}
	return all, nil
}

func (s *sides) listDatabase(ctx context.Context, how listing, database int, found suspects) error {
	visit := func(_ *redisio.Conn, page [][]byte) error {
		keys, err := backoff.Retry(ctx, func() ([][]byte, error) {
			keys, err := s.strays(ctx, how.kind, database, page)
			if err != nil && (how.kind == missingKey || s.failed()) { // its scan has gone with its connection
				return nil, backoff.Permanent(err)
			} else if err != nil {
				s.cluster.hangUp()
			}
			return keys, err
		}, backoff.WithBackOff(newPauses()), backoff.WithMaxElapsedTime(sendTimeout))
		if err != nil {
			return err
		}
		for _, key := range keys {
			found[s.cluster.partitionOf(database, key)].keys[string(key)] = true
		}
		if len(keys) > 0 && found.count() > how.most && (!how.shed || s.shedAll(ctx, found) != nil || found.count() > how.most/2) {
			return errEnough
		}
		return client.Pause(ctx, how.pause)
	}
	switch {
	case !s.hasDatabase(database):
		return nil
	case how.kind == missingKey:
		return s.scanCluster(ctx, database, visit)
	}
	if err := s.scan(database, visit); err != nil {
		return err
	}
	return s.checkStill(ctx)
}
