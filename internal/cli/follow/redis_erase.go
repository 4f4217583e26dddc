package follow

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// A snapshot cannot bring back what the cluster never had, so the way back must not delete that. It leaves alone a key that
// Baton cannot hold, and a partition that Redis has never been equal to. If Redis had other keys of its own, it stops.
// It also stops rather than delete what a forced recovery has lost. Options.Mirror lets it go on in both cases.

// foreignSearchTime bounds the search for those, since applications wait for the way back to start.
const foreignSearchTime = 3 * time.Second

// scan calls visit with pages of the keys in a database that the sink follows, and the connection that they came by.
func (r *redisSink) scan(database int, visit func(*redisio.Conn, [][]byte) error) error {
	for _, p := range r.primaries {
		if p.Keys[database] > 0 {
			if err := r.scanAt(r.conns[p.Addr], database, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *redisSink) scanAt(c *redisio.Conn, database int, visit func(*redisio.Conn, [][]byte) error) error {
	return c.Scan(database, func(keys [][]byte) error {
		return visit(c, slices.DeleteFunc(keys, func(key []byte) bool {
			return !r.ways[database].follows(key) || len(key) > store.MaxKeyBytes || r.serving(resp.Slot(key)) != c
		}))
	})
}

// findForeign returns a key that Redis has and the cluster lacks, although it could hold it.
func (r *redisSink) findForeign(ctx context.Context, database int) (foreign []byte, err error) {
	enough, giveUpAt := errors.New("enough"), time.Now().Add(foreignSearchTime)
	if r.scope == "" && r.primaries.KeysIn(database) <= r.cluster.keysIn(database) {
		giveUpAt = time.Now().Add(foreignSearchTime / 6) // the counts give no reason to look
	}
	defer r.cluster.hangUp()
	err = r.scan(database, func(c *redisio.Conn, keys [][]byte) error {
		for _, key := range r.cluster.lacks(ctx, database, keys) {
			typ, err := c.Call("TYPE", string(key))
			size, _ := c.Call("MEMORY", "USAGE", string(key), "SAMPLES", "0")
			if err != nil {
				return err
			}
			if redisio.Holdable(typ) && redisio.Int(size) <= resp.MaxValueBytes {
				foreign = key
				return enough
			}
		}
		if time.Now().After(giveUpAt) {
			return enough
		}
		return nil
	})
	if errors.Is(err, enough) {
		err = nil
	}
	return foreign, err
}

func errForeign(key []byte) error {
	return backoff.Permanent(fmt.Errorf("a snapshot must replace the keys in Redis, but that had some which the cluster did not, such as %.200q: "+
		"to delete them, pass --mirror", key))
}

// spare takes the drop out of the resets that must delete nothing, or fails if one would delete foreign keys.
func (r *redisSink) spare(tasks map[group]*task) error {
	for g, t := range tasks {
		switch w := r.ways[g.database]; {
		case !t.reset:
		case w.Adopts && !r.places[t.event.Partition].Had && r.markers[g].Batch == "":
			if t.spared = true; len(t.lines) == 0 {
				delete(tasks, g)
			}
		case w.Foreign != nil && !r.mirror:
			return errForeign(w.Foreign)
		}
	}
	return nil
}

// keepLastCopies fails if a forced recovery has given up changes that Redis has. It is given the places of partitions that are to start anew.
func (r *redisSink) keepLastCopies(ctx context.Context, places map[int]*place) error {
	maps.DeleteFunc(places, func(_ int, at *place) bool { return at.Seq == 0 })
	if r.mirror || len(places) == 0 {
		return nil
	}
	r.cluster.hangUp()
	if err := r.cluster.refresh(ctx, r.cluster.nodes.StatusOfAllDatabases); err != nil {
		return err
	}
	for p, at := range places {
		if r.cluster.status.Partition(p).Recovered <= uint32(record.BranchID(at.Branch).Epoch()) {
			continue
		}
		has, err := r.cluster.has(ctx, p, at.Branch, at.Seq)
		if err == nil && !has {
			err = backoff.Permanent(fmt.Errorf("`baton recover` has given up changes of partition %d, and Redis may have the last copy of them: "+
				"to delete them there too, pass --mirror", p))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// erase deletes the keys of the groups that are being dropped. Redis can list them only by going through all its keys.
func (r *redisSink) erase(ctx context.Context, tasks map[group]*task) error {
	type shelf struct {
		conn     *redisio.Conn
		database int
	}
	shelves := map[shelf]bool{}
	needs := func(g group) bool { return tasks[g] != nil && tasks[g].drop && !tasks[g].spared && !r.markers[g].empty }
	for g := range tasks {
		if needs(g) {
			shelves[shelf{r.serving(g.number), g.database}] = true
		}
	}
	if len(shelves) == 0 {
		return nil
	}
	for at := range shelves {
		if err := r.scanAt(at.conn, at.database, func(c *redisio.Conn, keys [][]byte) error {
			calls := map[group]*script{}
			for _, key := range keys {
				if g := r.groupOf(at.database, resp.Slot(key)); needs(g) {
					if calls[g] == nil {
						calls[g] = new(script)
					}
					calls[g].about(key)
					calls[g].Add("erase", key, redisio.Number(resp.MaxValueBytes))
				}
			}
			for g, s := range calls {
				r.call(g, s, r.markers[g].text, r.markers[g].text)
			}
			for range calls {
				if _, err := outcome(c); err != nil {
					return err
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return r.checkStill(ctx) // else some of the keys may be on a server where they were not looked for
}
