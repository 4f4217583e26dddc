package importer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/resp"
)

// Once a source has lost or flushed its keys, the cluster has the last copy of them. So, unless it was told to mirror its
// source, an import deletes keys wholesale only where a source that has lost nothing has deleted them one by one.

// An origin is where the keys that a shard has written came from.
type origin struct {
	stream  string
	offset  int64 // they may hold the stream's writes up to here
	runID   string
	flushes int64 // that this process had run by then
	syncs   int64 // that it had granted, at least. A new link adds one, unless its counts have been reset.
	looks   int64 // likewise, for when another replica has made up that one: see tally
}

// keep returns the error that stands in for a deletion, or nil if the import is to mirror its source.
func (j *job) keep(why string) error {
	if j.Mirror {
		return nil
	}
	return errors.New(why + ", so the import has stopped before deleting anything: to make the cluster equal to the source " +
		"all the same, run it again with --replace, and with --mirror if it is not to stop for this again")
}

// admitSnapshot refuses a snapshot of a stream, at an offset, if loading it would destroy what exists nowhere else.
func (s *shard) admitSnapshot(stream string, offset int64) error {
	_, refused := s.callSource("COMMAND", []byte("COUNT")) // see tally
	reply, err := s.callSource("INFO", []byte("all"))
	info := redisio.ParseInfo(reply)
	if err == nil && info["master_replid"] != stream {
		err = errors.New("it is no longer the primary whose snapshot this is")
	}
	if err != nil {
		return sourceError{err}
	}
	s.seen, s.copyFrom = tallyOf(info), info.Int("master_repl_offset") // the tally may be from after the snapshot
	was := s.origin
	s.origin = origin{stream, max(was.offset, offset), info["run_id"], s.seen.flushes, info.Int("sync_full") + info.Int("sync_partial_ok"), s.seen.looks}
	s.deletions = deletions{}
	switch {
	case len(s.written) == 0 || s.Mirror:
		return nil
	case was.stream != stream && was.stream != info["master_replid2"]:
		return s.keep("it has restarted without its history, or is another server")
	case was.stream != stream && info.Int("second_repl_offset") <= was.offset:
		return s.keep("it has lost writes that the cluster has")
	case was.flushes != s.origin.flushes, was.runID != s.origin.runID: // another process has counted other flushes
		return s.keep("it may have been flushed")
	case s.origin.syncs <= was.syncs, refused == nil && 0 < s.origin.looks && s.origin.looks <= was.looks:
		return s.keep("its counts have been reset, and it may have been flushed")
	}
	return s.erase(everyDatabase, func(key keyID) (bool, error) {
		if s.marks.get(key.database, []byte(key.name))&imported == 0 {
			return false, s.keep(fmt.Sprintf("it must be loaded anew, but something else has written the key %q to the cluster", clip(key.name)))
		}
		return false, nil
	})
}

func everyDatabase(int) bool { return true }

// sweep ends a load over an earlier one, by deleting the keys that the snapshot did not have.
func (s *shard) sweep(loaded map[uint64]struct{}) error {
	var refusal error
	if len(loaded) == 0 {
		refusal = s.keep("it has come back empty")
	}
	return s.erase(everyDatabase, func(key keyID) (bool, error) {
		_, has := loaded[key.hash()]
		return !has, refusal
	})
}

// flush repeats the source's flush of some databases.
func (s *shard) flush(covers func(database int) bool) error {
	s.origin.flushes, s.origin.offset = s.origin.flushes+1, max(s.origin.offset, s.offset)
	s.forget(covers)
	refusal := s.keep("it has been flushed")
	return s.erase(covers, func(keyID) (bool, error) { return true, refusal })
}

// forget drops what is known of the keys of some databases.
func (s *shard) forget(covers func(database int) bool) {
	covered := func(key keyID) bool { return covers(key.database) }
	maps.DeleteFunc(s.stale, func(key keyID, _ bool) bool { return covered(key) })
	maps.DeleteFunc(s.copiedAt, func(key keyID, _ int64) bool { return covered(key) })
	for key := range s.lacking {
		if covered(key) {
			s.unlack(key)
		}
	}
}

// erase asks doomed about each of the shard's keys in some databases, and deletes those that it names.
func (s *shard) erase(covers func(database int) bool, doomed func(keyID) (bool, error)) error {
	databases := slices.DeleteFunc(slices.Collect(maps.Keys(s.written)), func(n int) bool { return !covers(n) || s.misfit(n, []byte{}) != nil })
	return eachKey(s.to, databases, func(database int, key []byte) error {
		if !s.slots[resp.Slot(key)] {
			return nil
		}
		goes, err := doomed(keyID{database, string(key)})
		if goes && err == nil {
			s.to.Add("DEL", key)
		}
		return err
	})
}

// resnapshot follows a command that changes keys which it does not name.
func (s *shard) resnapshot(name string) error {
	s.streamID = ""
	return sourceError{fmt.Errorf("it ran %s, which only a new snapshot can repeat", strings.ToUpper(clip(name)))}
}
