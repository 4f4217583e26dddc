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
// It also stops rather than delete what a forced recovery has lost, or a key whose deletion a restore or a trim
// keeps it from seeing. Options.Mirror lets it go on in each case.

func errForeign(key []byte) error {
	return backoff.Permanent(fmt.Errorf("a snapshot or a flush must replace the keys in Redis, but that had some which the cluster did not, such as %.200q: "+
		"to delete them, pass --mirror", key))
}

func errDoubted(key []byte) error {
	return backoff.Permanent(fmt.Errorf("the cluster has been restored or trimmed, and Redis may have the last copy of keys that it lacks, such as %.200q: "+
		"to delete them, pass --mirror", key))
}

func errRecovered(partition int) error {
	return backoff.Permanent(fmt.Errorf("`baton recover` has given up changes of partition %d, and Redis may have the last copy of them: "+
		"to delete them there too, pass --mirror", partition))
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
		case !r.mirror:
			if err := w.keepForeign(t.event.Partition); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepForeign fails unless the searches have ruled out foreign keys in a partition.
func (w *way) keepForeign(partition int) error {
	switch {
	case w.Foreign != nil:
		return errForeign(w.Foreign)
	case slices.Contains(w.Unsearched, partition):
		return errUnsearched
	}
	return nil
}

// keepPredecessors fails where the way that this one replaces would have stopped after a recovery, a restore or a trim.
func (r *redisSink) keepPredecessors(ctx context.Context, database int, was *way) error {
	places, err := r.readPlaces(was.ID, r.cluster.partitionsOf(database))
	if err == nil {
		err = r.keepLastCopies(ctx, places)
	}
	if err != nil {
		return err
	}
	maps.DeleteFunc(places, func(_ int, at *place) bool { return r.inSnapshot(at) })
	logs, err := r.cluster.logs(ctx, slices.DeleteFunc(slices.Collect(maps.Keys(places)), r.cluster.unused))
	if maps.DeleteFunc(places, func(p int, at *place) bool { return r.goesOnFrom(logs[p], at) }); err != nil || len(places) == 0 {
		return err
	}
	return r.scan(database, func(_ *redisio.Conn, keys [][]byte) error {
		keys, err := r.foreignAt(ctx, database, keys, places)
		if err == nil && len(keys) > 0 {
			err = errDoubted(keys[0])
		}
		return err
	})
}

// inSnapshot reports whether a place is in a snapshot, and the cluster has not been restored since.
func (r *redisSink) inSnapshot(at *place) bool {
	return at.Branch == 0 && (at.Cluster == "" || at.Cluster == r.cluster.status.Cluster)
}

// foreignAt returns those of some keys that are in the partitions of some places, and that only Redis has.
func (r *redisSink) foreignAt(ctx context.Context, database int, keys [][]byte, places map[int]*place) ([][]byte, error) {
	keys = slices.DeleteFunc(keys, func(key []byte) bool { return places[r.cluster.partitionOf(database, key)] == nil })
	return r.strays(ctx, foreignKey, database, keys)
}

// keepLastCopies fails if a forced recovery has given up changes that Redis has. It is given the places of partitions that are to start anew.
// It also renews the status, by which the last search knows of a restore.
func (r *redisSink) keepLastCopies(ctx context.Context, places map[int]*place) error {
	if r.mirror || len(places) == 0 {
		return nil
	}
	r.cluster.hangUp()
	if err := r.cluster.refresh(ctx, r.cluster.nodes.StatusOfAllDatabases); err != nil {
		return err
	}
	for p, at := range places {
		recovered := r.cluster.status.Partition(p).Recovered
		if at.Branch == 0 && len(at.Versions) > 0 && recovered > at.Recovered {
			return errRecovered(p)
		}
		if at.Seq == 0 || recovered <= uint32(record.BranchID(at.Branch).Epoch()) {
			continue
		}
		has, err := r.cluster.has(ctx, p, at.Branch, at.Seq)
		if err == nil && !has {
			err = errRecovered(p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// searchLast looks for keys that only Redis has, in partitions that are to start anew. After a restore or a trim, nothing tells
// a foreign key from one that the cluster has deleted. It passes over a partition whose history goes on from the place,
// as after a kill at the end of a snapshot: Redis then only lags.
func (r *redisSink) searchLast(ctx context.Context, places map[int]*place) error {
	logs, err := r.logsToSearch(ctx, places)
	if err != nil {
		return err
	}
	maps.DeleteFunc(places, func(p int, at *place) bool {
		return r.goesOnFrom(logs[p], at) && uint64(redisio.Int(field(logs[p], "saved"))) != at.Seq
	})
	searched := r.searched
	if id := r.cluster.status.Cluster; id != searched && slices.ContainsFunc(slices.Collect(maps.Keys(places)), func(p int) bool { return !r.goesOnFrom(logs[p], places[p]) }) {
		if err := r.addCutOff(ctx, places, logs); err != nil {
			return err
		}
		searched = id
	}
	for p := range places {
		database, _, _ := r.cluster.slotsOf(p)
		if err := r.ways[database].keepForeign(p); err != nil {
			return err
		}
	}
	for database := range r.ways {
		for _, c := range r.conns {
			if !slices.ContainsFunc(r.cluster.partitionsOf(database), func(p int) bool { return places[p] != nil }) {
				break
			}
			if err := r.scanAt(c, database, func(_ *redisio.Conn, keys [][]byte) error { return r.searchPage(ctx, database, keys, places, logs) }); err != nil {
				return err
			}
		}
	}
	r.searched = searched
	return nil
}

// logsToSearch drops the places that need no last search, and returns the others' replies to CHANGES.LOG.
func (r *redisSink) logsToSearch(ctx context.Context, places map[int]*place) (map[int]any, error) {
	maps.DeleteFunc(places, func(p int, at *place) bool {
		database, _, _ := r.cluster.slotsOf(p)
		w := r.ways[database]
		spared := at.Seq == 0 && w.Adopts && !at.Had
		return r.mirror || r.inSnapshot(at) || spared || !r.hasDatabase(database)
	})
	return r.cluster.logs(ctx, slices.Collect(maps.Keys(places)))
}

// addCutOff adds the partitions whose rollbacks are yet to come, lest the way back stop with some of the others erased.
func (r *redisSink) addCutOff(ctx context.Context, places map[int]*place, logs map[int]any) error {
	var partitions []int
	for database := range r.ways {
		partitions = append(partitions, slices.DeleteFunc(r.cluster.partitionsOf(database), r.cluster.unused)...)
	}
	all, err := r.readPlaces(r.id, partitions)
	if err != nil {
		return err
	}
	allLogs, err := r.logsToSearch(ctx, all)
	for p, log := range allLogs {
		if !r.goesOnFrom(log, all[p]) {
			places[p], logs[p] = all[p], log
		}
	}
	return err
}

// goesOnFrom reports whether a reply of CHANGES.LOG shows no restore or trim since a place. A restore trims all that it restores,
// but a snapshot may be of the trim point too, so there the place's cluster decides.
func (r *redisSink) goesOnFrom(log any, at *place) bool {
	trimmed := uint64(redisio.Int(field(log, "trimmed")))
	return (at.Seq > trimmed || at.Seq == trimmed && at.Cluster == r.cluster.status.Cluster) && logHas(log, at.Branch, at.Seq)
}

func (r *redisSink) searchPage(ctx context.Context, database int, keys [][]byte, places map[int]*place, logs map[int]any) error {
	keys, err := r.foreignAt(ctx, database, keys, places)
	if err != nil {
		return err
	}
	for _, key := range keys {
		p := r.cluster.partitionOf(database, key)
		if places[p] == nil {
			continue
		}
		if level, err := r.isLevel(ctx, p, places[p]); err != nil {
			return err
		} else if level {
			w := r.ways[database]
			w.Foreign, w.Unsearched = append([]byte{}, key...), nil
			_, _ = r.writeWays(map[string]*way{w.field(): w}) // for a later run, when the cluster has moved on
			return errForeign(key)
		}
		if !r.goesOnFrom(logs[p], places[p]) {
			w := r.ways[database]
			w.Doubted = append([]byte{}, key...)
			_, _ = r.writeWays(map[string]*way{w.field(): w}) // for a successor, which has no places
			return errDoubted(key)
		}
		delete(places, p)
	}
	return nil
}

// isLevel reports whether Redis has all of a partition's changes, and no others.
func (r *redisSink) isLevel(ctx context.Context, p int, at *place) (bool, error) {
	groups, versions := r.groupsOf(p), maps.Collect(r.versionsAt(p, at))
	if err := r.read(groups); err != nil {
		return false, err
	}
	if slices.ContainsFunc(groups, func(g group) bool { return r.markers[g].Version != versions[g] || len(r.markers[g].Copies) > 0 }) {
		return false, nil
	}
	if saved, err := r.cluster.saved(ctx, p); err != nil || saved != at.Seq {
		return false, err
	}
	return r.cluster.has(ctx, p, at.Branch, at.Seq)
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
