package follow

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// A snapshot cannot bring back what the cluster never had, so the way back must not delete that. It leaves alone a key that
// Baton cannot hold, and a partition that Redis has never been equal to. If Redis may have other keys of its own, it stops.
// It also stops rather than delete what a forced recovery has lost. Options.Mirror lets it go on in both cases.

func errForeign(key []byte) error {
	return backoff.Permanent(fmt.Errorf("a snapshot or a flush must replace the keys in Redis, but that had some which the cluster did not, such as %.200q: "+
		"to delete them, pass --mirror", key))
}

var errUnsearched = backoff.Permanent(errors.New("a snapshot or a flush must replace the keys in Redis, but no way back has yet made sure that " +
	"the cluster has had them all: to delete any that it has not, pass --mirror"))

// spare takes the drop out of the resets that must delete nothing, or fails if one, or a flush, might delete foreign keys.
func (r *redisSink) spare(tasks map[group]*task) error {
	for g, t := range tasks {
		switch w := r.ways[g.database]; {
		case !t.drop:
		case t.reset && w.Adopts && !r.places[t.event.Partition].Had && r.markers[g].Batch == "":
			if t.spared = true; len(t.lines) == 0 {
				delete(tasks, g)
			}
		case w.Foreign != nil && !r.mirror:
			return errForeign(w.Foreign)
		case slices.Contains(w.Unsearched, t.event.Partition) && !r.mirror:
			return errUnsearched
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
