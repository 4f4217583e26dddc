package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/store"
)

// keyID names a key of any database.
type keyID struct {
	database int
	name     string
}

// misfit says why Baton cannot hold a key, whatever its value.
func (j *job) misfit(database int, name []byte) error {
	switch {
	case j.AsDatabase.Only && database != j.AsDatabase.Database:
		return rdb.Unsupported("in another database than 0, with --as-database")
	case database >= partmap.Databases:
		return rdb.Unsupported(fmt.Sprintf("in a database above %d", partmap.Databases-1))
	case name == nil || len(name) > store.MaxKeyBytes:
		return rdb.Unsupported("a key of over 64 KiB")
	}
	return nil
}

func isUnsupported(err error) bool { return errors.As(err, new(rdb.Unsupported)) }

// nextKey passes over the keys that an earlier way back left in the source, and those that are still another shard's.
// It numbers the database as Baton does.
func (j *job) nextKey(f *rdb.File) bool {
	for f.Next() {
		if !bytes.HasPrefix(f.Key.Name, []byte(redisio.OwnPrefix)) && (f.Arriving == nil || !f.Arriving.Has(resp.Slot(f.Key.Name))) {
			f.Key.Database = j.AsDatabase.Of(f.Key.Database)
			return true
		}
	}
	return false
}

func (j *job) leaveOut(key keyID, why error) {
	j.leftOut.Add(1)
	j.Log.Warn("left out", "key", clip(key.name), "database", j.AsDatabase.Of(key.database), "is", why.Error())
}

func clip(key string) string { return key[:min(len(key), 200)] }

// load writes a snapshot's keys to the cluster. It calls before with each key, which may wrap the key's value, and leave with those that do not fit.
// With over, the cluster may have older keys of the same names. Unless stop ends, none of its writes is still on its way when it returns.
func (j *job) load(stop context.Context, f *rdb.File, over bool, before func(*rdb.Key) (redisio.Value, error), leave func(keyID, error)) error {
	j.changing.Store(true)
	group, ctx := errgroup.WithContext(stop)
	b := newBundler(ctx, group, j)
	err := j.bundleKeys(b, f, over, before, leave)
	b.close(err == nil)
	return cmp.Or(group.Wait(), err, stop.Err()) // a load that was stopped has dropped bundles
}

func (j *job) bundleKeys(b *bundler, f *rdb.File, over bool, before func(*rdb.Key) (redisio.Value, error), leave func(keyID, error)) error {
	w := redisio.Writer{To: b}
	if over {
		w.Stage = b
	}
	for b.ctx.Err() == nil && j.nextKey(f) {
		k := &f.Key
		value, err := before(k)
		if err != nil {
			return err
		}
		b.at, err = place{k.Database, resp.Slot(k.Name)}, j.misfit(k.Database, k.Name)
		if k.Deadline != 0 && k.Deadline <= j.target.now().UnixMilli() {
			if j.expired.Add(1); over && err == nil {
				b.Add("DEL", k.Name)
			}
			continue
		}
		if err == nil {
			w.Evicts = j.caches[k.Database]
			err = w.Put(k.Name, value, k.Deadline)
		}
		if isUnsupported(err) {
			leave(keyID{k.Database, string(k.Name)}, err)
		} else if err == nil {
			b.last.keys++
		}
	}
	if f.Arriving != nil {
		j.Log.Warn("passed over slots that were moving to this shard: they must come from the file of the shard that had them",
			"slots", f.Arriving)
	}
	if f.Functions > 0 {
		j.Log.Warn("left out libraries of functions, which Baton lacks", "libraries", f.Functions)
	}
	return f.Err()
}
