package importer

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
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
	j.changing.Store(true)
	return j.target.withDatabases(ctx, func(c *redisio.Conn, databases []int) error {
		return eachKey(c, databases, func(_ int, key []byte) error {
			c.AddReplacement(key)
			j.deleted.Add(1)
			return nil
		})
	})
}

// A replacement is where the shards of a live source meet. The last to come deletes the old keys. The snapshots may be
// the last copy from then on, so a replacement that has begun cannot be called off.
type replacement struct {
	awaited atomic.Int64
	decide  sync.Once
	begun   bool
	done    chan struct{} // closed after the deletion
	failure error         // of that
}

func newReplacement(shards int) *replacement {
	r := &replacement{done: make(chan struct{})}
	r.awaited.Store(int64(shards))
	return r
}

// begin reports false if it has been called off.
func (r *replacement) begin() bool {
	r.decide.Do(func() { r.begun = true })
	return r.begun
}

// callOff reports false if it is too late. A nil replacement never begins.
func (r *replacement) callOff() bool {
	if r == nil {
		return true
	}
	r.decide.Do(func() {})
	return !r.begun
}

// emptying has the commands at which the stream would stop the import, or would break, as the source's counts name them.
var emptying = []string{"flushall", "flushdb", "swapdb", "sflush", "cluster|flushslot", "replicaof", "slaveof", "failover", "cluster|replicate"}

// checkNotEmptied stands in for the stream, which tells nothing of the time before the snapshot, and is unread until
// that is loaded.
func (s *shard) checkNotEmptied(now *redisio.Primary) error {
	promoted := now.ForkedFrom != s.atFirst.ForkedFrom && strings.Trim(now.ForkedFrom, "0") != ""
	ran := func(name string) bool { return now.Counts.Calls(name) != s.atFirst.Counts.Calls(name) }
	if now.RunID != s.atFirst.RunID || promoted || wereReset(s.atFirst.Counts, now.Counts) || slices.ContainsFunc(emptying, ran) {
		return s.keep("it has been restarted, replaced, flushed or had its counts reset since the import began, and may have lost keys")
	}
	return nil
}

// receive returns the snapshot on a link, and the one to load. Those are the same unless there are old keys. Then it
// moves the snapshot into held, and returns once they are gone.
func (s *shard) receive(ctx context.Context, link io.Reader, held *spool) (sent, toLoad *rdb.File, _ error) {
	r := s.replacement
	if r == nil {
		sent = rdb.NewFile(link)
		return sent, sent, nil
	}
	sent = rdb.NewFile(io.TeeReader(link, held))
	_, keys, err := checkSnapshot(sent)
	if err != nil {
		return nil, nil, err
	}
	if err := s.ask(func() error {
		now, err := s.from.Describe()
		if err != nil {
			return sourceError{err}
		}
		return s.checkNotEmptied(now)
	}); err != nil {
		return nil, nil, err
	}
	if had := (redisio.Primaries{s.atFirst}).Keys(); 2*keys < had && !s.Mirror { // some losses show in no count
		return nil, nil, s.keep(fmt.Sprintf("its snapshot has %s, of %d when the import began, so it may have lost keys", count(keys, "key"), had))
	}
	_ = held.add(nil, io.EOF)
	if r.awaited.Add(-1) == 0 && r.begin() {
		r.failure = s.deleteOldKeys(s.loading)
		close(r.done)
	}
	select {
	case <-r.done:
	case <-ctx.Done():
		if r.callOff() {
			return nil, nil, sourceError{ctx.Err()}
		}
		<-r.done
	}
	s.replacement = nil
	return sent, rdb.NewFile(held), r.failure
}
