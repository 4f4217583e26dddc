package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/storage/store"
)

const (
	// lanes is how many connections carry one snapshot. A gateway runs 1,024 commands of each at once.
	lanes = 6
	// A lane sends its commands when it has this many bytes of them.
	batchBytes = 256 << 10
)

// keyID names a key of any database.
type keyID struct {
	database int
	name     string
}

// misfit says why Baton cannot hold a key, whatever its value.
func misfit(database int, name []byte) error {
	switch {
	case database >= partmap.Databases:
		return rdb.Unsupported(fmt.Sprintf("in a database above %d", partmap.Databases-1))
	case name == nil || len(name) > store.MaxKeyBytes:
		return rdb.Unsupported("a key of over 64 KiB")
	}
	return nil
}

func isUnsupported(err error) bool { return errors.As(err, new(rdb.Unsupported)) }

// nextKey passes over the keys that an earlier way back left in the source.
func nextKey(f *rdb.File) bool {
	for f.Next() {
		if !bytes.HasPrefix(f.Key.Name, []byte(redisio.OwnPrefix)) {
			return true
		}
	}
	return false
}

func (j *job) leaveOut(key keyID, why error) {
	j.leftOut.Add(1)
	j.Log.Warn("left out", "key", clip(key.name), "database", key.database, "is", why.Error())
}

func clip(key string) string { return key[:min(len(key), 200)] }

// lane is a connection that bounds its queue within one large key.
type lane struct {
	*redisio.Conn
	err error
}

func (l *lane) Add(name string, args ...[]byte) {
	if l.Unsent() > 16*batchBytes {
		l.finish()
	}
	if l.err == nil {
		l.Conn.Add(name, args...)
	}
}

func (l *lane) finish() {
	if _, err := l.Finish(); err != nil && l.err == nil {
		l.err = fmt.Errorf("write to the cluster: %w", err)
	}
}

// load writes a snapshot's keys to the cluster. It calls before with each key, which may wrap the key's value, and leave with those that do not fit.
// Keys are independent, so while some lanes wait for their replies, another is being filled.
func (j *job) load(ctx context.Context, f *rdb.File, before func(*rdb.Key) (redisio.Value, error), leave func(keyID, error)) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	free := make(chan *lane, lanes)
	for range lanes {
		c, err := j.target.dial(ctx)
		if err != nil {
			return err
		}
		free <- &lane{Conn: c}
	}
	var w redisio.Writer
	for more := true; more; {
		l, keys, now := <-free, int64(0), time.Now().UnixMilli()
		for w.To = l; l.err == nil && l.Unsent() < batchBytes; {
			if more = nextKey(f); !more {
				break
			}
			k := &f.Key
			value, err := before(k)
			switch {
			case err != nil:
				return err
			case k.Deadline != 0 && k.Deadline <= now:
				j.expired.Add(1)
				continue
			}
			if err = misfit(k.Database, k.Name); err == nil {
				l.Select(k.Database)
				err = w.Put(k.Name, value, k.Deadline)
			}
			if isUnsupported(err) {
				leave(keyID{k.Database, string(k.Name)}, err)
			} else if err == nil {
				keys++
			}
		}
		if l.err != nil {
			return l.err
		}
		go func() {
			l.finish()
			j.loaded.Add(keys)
			free <- l
		}()
	}
	for range lanes {
		if l := <-free; l.err != nil {
			return l.err
		}
	}
	if f.Functions > 0 {
		j.Log.Warn("left out libraries of functions, which Baton lacks", "libraries", f.Functions)
	}
	return f.Err()
}
