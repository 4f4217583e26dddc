package importer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
)

// The cluster's keys may be a last copy. So --replace deletes none until every snapshot is at hand, and has been read to its end.

// hasOldKeys fails if the cluster has keys that may not be replaced.
func (j *job) hasOldKeys(ctx context.Context) (has bool, _ error) {
	err := j.target.withDatabases(ctx, func(c *redisio.Conn, databases []int) error {
		for _, database := range databases {
			c.Select(database)
			size, err := c.Call("DBSIZE")
			if err != nil {
				return err
			}
			n := redisio.Int(size)
			if has = has || n > 0; has && !j.Replace {
				return fmt.Errorf("the cluster has %s in database %d: pass --replace to delete them first", count(n, "key"), database)
			}
		}
		return nil
	})
	return has, err
}

func (j *job) deleteOldKeys(ctx context.Context) error {
	return j.target.withDatabases(ctx, func(c *redisio.Conn, databases []int) error {
		return eachKey(c, databases, func(_ int, key []byte) error {
			c.AddReplacement(key)
			return nil
		})
	})
}

// A replacement is where the shards of a live source meet. The last to come deletes the old keys.
type replacement struct {
	awaited atomic.Int64
	done    chan struct{}
	decide  sync.Once // whether they are deleted
	deletes bool
	failure error // of that
	loads   sync.WaitGroup
}

func newReplacement(shards int) *replacement {
	r := &replacement{done: make(chan struct{})}
	r.awaited.Store(int64(shards))
	return r
}

// addLoad returns what a shard calls once it has loaded its snapshot, or cannot.
func (r *replacement) addLoad() (end func()) {
	if r == nil {
		return func() {}
	}
	r.loads.Add(1)
	return sync.OnceFunc(r.loads.Done)
}

// mayDelete reports false if the import has failed first.
func (r *replacement) mayDelete() bool {
	r.decide.Do(func() { r.deletes = true })
	return r.deletes
}

// holdBack returns an error when it may end the import. Once the old keys go, the snapshots may be the last copy.
func (r *replacement) holdBack(err error) error {
	if r != nil && err != nil {
		if r.decide.Do(func() {}); r.deletes {
			r.loads.Wait()
		}
	}
	return err
}

// emptyings changes whenever a server may have lost all its keys.
type emptyings struct {
	run     string
	flushes int64
}

// checkNotEmptied keeps the old keys from being replaced by those of a server that may have lost its own since it was
// first asked.
func (s *shard) checkNotEmptied() error {
	if s.replacement == nil {
		return nil
	}
	conn, err := s.dialSource()
	if err != nil {
		return sourceError{err}
	}
	defer conn.Close()
	reply, err := conn.Call("INFO", "all")
	if err != nil {
		return sourceError{err}
	}
	info := redisio.ParseInfo(reply)
	now := emptyings{info["run_id"], info.Calls("flushall") + info.Calls("flushdb")}
	if s.atFirst = cmp.Or(s.atFirst, now); now != s.atFirst {
		return s.keep("it has been restarted, replaced or flushed before its snapshot came, and may have lost keys")
	}
	return nil
}

// receive returns the snapshot on a link, and the one to load. Those are the same unless there are old keys. Then it
// moves the snapshot into held, and returns once they are gone.
func (s *shard) receive(ctx context.Context, link io.Reader, held *spool) (sent, toLoad *rdb.File, _ error) {
	if s.replacement == nil {
		sent = rdb.NewFile(link)
		return sent, sent, nil
	}
	sent = rdb.NewFile(io.TeeReader(link, held))
	keys, err := checkSnapshot(sent)
	if err != nil {
		return nil, nil, err
	}
	if err := s.checkNotEmptied(); err != nil {
		return nil, nil, err
	}
	if keys == 0 && s.hadKeys {
		return nil, nil, s.keep("it had keys when it was first asked, but its snapshot has none")
	}
	_ = held.add(nil, io.EOF)
	r := s.replacement
	if r.awaited.Add(-1) == 0 && r.mayDelete() {
		r.failure = s.deleteOldKeys(ctx)
		close(r.done)
	}
	select {
	case <-r.done:
		s.replacement = nil
		return sent, rdb.NewFile(held), r.failure
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}
