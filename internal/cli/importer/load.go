package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/control/partmap"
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
	case j.AsDatabase != 0 && database != int(j.AsDatabase):
		return rdb.Unsupported("in another database than 0, with --as-database")
	case database >= partmap.Databases:
		return rdb.Unsupported(fmt.Sprintf("in a database above %d", partmap.Databases-1))
	case name == nil || len(name) > store.MaxKeyBytes:
		return rdb.Unsupported("a key of over 64 KiB")
	}
	return nil
}

func isUnsupported(err error) bool { return errors.As(err, new(rdb.Unsupported)) }

// nextKey passes over the keys that an earlier way back left in the source, and numbers the database as Baton does.
func (j *job) nextKey(f *rdb.File) bool {
	for f.Next() {
		if !bytes.HasPrefix(f.Key.Name, []byte(redisio.OwnPrefix)) {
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
func (j *job) load(stop context.Context, f *rdb.File, before func(*rdb.Key) (redisio.Value, error), leave func(keyID, error)) error {
	group, ctx := errgroup.WithContext(stop)
	b := newBundler(ctx, group, j)
	group.Go(func() error {
		defer b.close()
		w := redisio.Writer{To: b}
		for ctx.Err() == nil && j.nextKey(f) {
			k := &f.Key
			value, err := before(k)
			switch {
			case err != nil:
				return err
			case k.Deadline != 0 && k.Deadline <= time.Now().UnixMilli():
				j.expired.Add(1)
				continue
			}
			if err = j.misfit(k.Database, k.Name); err == nil {
				b.at = place{k.Database, resp.Slot(k.Name)}
				err = w.Put(k.Name, value, k.Deadline)
			}
			if isUnsupported(err) {
				leave(keyID{k.Database, string(k.Name)}, err)
			} else if err == nil {
				b.last.keys++
			}
		}
		if f.Functions > 0 {
			j.Log.Warn("left out libraries of functions, which Baton lacks", "libraries", f.Functions)
		}
		return f.Err()
	})
	return cmp.Or(group.Wait(), stop.Err()) // a load that was stopped has dropped bundles
}
