package importer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/baton/internal/front/resp"
)

// Once a source has lost or flushed its keys, the cluster has the last copy of them. Only an unbroken stream shows that
// neither has happened. So, unless it was told to mirror its source, an import stops at a flush and at any gap.

// keep returns the error that stands in for a deletion, or nil if the import is to mirror its source.
func (j *job) keep(why string) error {
	if j.Mirror {
		return nil
	}
	return errors.New(why + ", so the import has stopped before deleting anything: the cluster may have the last copy. " +
		startAnew(j.AsDatabase) + ", with --mirror if it is not to stop for this")
}

func everyDatabase(int) bool { return true }

// sweep ends a load over an earlier one, by deleting the keys that the snapshot did not have.
func (s *shard) sweep(loaded map[uint64]struct{}) error {
	return s.erase(everyDatabase, func(key keyID) (bool, error) {
		_, has := loaded[key.hash()]
		return !has, nil
	})
}

// flush repeats the source's flush of some databases.
func (s *shard) flush(covers func(database int) bool) error {
	s.lastWrite, s.deletions = s.offset, deletions{}
	s.forget(covers)
	refusal := s.keep("it has been flushed")
	return s.erase(covers, func(keyID) (bool, error) { return true, refusal })
}

// forget drops what is known of the keys of some databases.
func (s *shard) forget(covers func(database int) bool) {
	covered := func(key keyID) bool { return covers(key.database) }
	s.stale.remove(covered)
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
	why := fmt.Sprintf("it ran %s, which only a new snapshot can repeat", strings.ToUpper(clip(name)))
	s.streamID = ""
	return cmp.Or(s.keep(why), error(sourceError{errors.New(why)}))
}
