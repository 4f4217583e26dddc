package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// A primary tells its replicas nothing of some changes. If the source may have made any, the import ends by looking for
// such keys, and copies them.
//
//   - A BITFIELD whose writes all fail may still pad its string with zeros, or create it.
//   - A group's read or claim that gives no new entry may still count a delivery, or create a consumer.
//   - XDELEX may end the pending of an entry that is already gone.

// An untold is the kinds of key that may have such changes.
type untold struct{ strings, timelines bool }

var untoldInTimelines = []string{"xreadgroup", "xclaim", "xautoclaim", "xdelex", "xackdel"}

// note takes two looks at a source's counts of commands.
func (u *untold) note(earlier, later redisio.Info) {
	unbroken := !wereReset(earlier, later) && later.Calls("info") > earlier.Calls("info")
	mayHaveRun := func(name string) bool { return !unbroken || later.Calls(name) > 0 }
	u.strings = u.strings || mayHaveRun("bitfield")
	u.timelines = u.timelines || slices.ContainsFunc(untoldInTimelines, mayHaveRun)
}

// wereReset takes two such looks too. A reset counts itself, but as the first each time.
func wereReset(earlier, later redisio.Info) bool {
	for field := range earlier {
		if name, isCount := strings.CutPrefix(field, "cmdstat_"); isCount && later.Calls(name) < earlier.Calls(name) {
			return true
		}
	}
	const resets = "cmdstat_config|resetstat"
	return later[resets] != earlier[resets]
}

// A searchState says how far a shard is with that.
type searchState uint8

const (
	unsearched searchState = iota // until the end of the import
	searchDue
	mending // what it found has yet to be copied
	mended
)

// findUntold makes stale each key that may have an untold change.
func (s *shard) findUntold() error {
	s.mu.Lock()
	databases, kinds := slices.Sorted(maps.Keys(s.primary.Keys)), s.untold
	s.mu.Unlock()
	if kinds.strings {
		s.Log.Info("comparing the lengths of strings, since the source may have run BITFIELD")
	}
	if kinds.timelines {
		s.Log.Info("comparing the groups of Redis streams, since the source may have used them")
	}
	for _, database := range databases {
		if s.misfit(database, []byte{}) != nil {
			continue
		}
		if err := s.ask(func() error {
			return s.from.Scan(database, func(keys [][]byte) error { return s.searchPage(kinds, database, keys) })
		}); s.to.Err() != nil {
			return fmt.Errorf("read from the cluster: %w", s.to.Err())
		} else if err != nil {
			return sourceError{err}
		}
	}
	return nil
}

func (s *shard) searchPage(kinds untold, database int, keys [][]byte) error {
	s.searched.Add(int64(len(keys)))
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		return !s.slots[resp.Slot(key)] || s.misfit(database, key) != nil
	})
	if kinds.strings {
		if err := s.compareLengths(database, keys); err != nil {
			return err
		}
	}
	if kinds.timelines {
		return s.compareGroups(database, keys)
	}
	return nil
}

func (s *shard) compareGroups(database int, keys [][]byte) error {
	s.from.Select(database)
	for _, key := range keys {
		s.from.Add("TYPE", key)
	}
	var timelines [][]byte
	for _, key := range keys {
		typ, err := s.from.Replies(1)
		if err != nil {
			return err
		}
		if string(redisio.Bytes(typ)) == record.Timeline.String() && !s.lacking[keyID{database, string(key)}] {
			timelines = append(timelines, key)
		}
	}
	for some := range slices.Chunk(timelines, keysAtOnce) {
		there, err := s.from.DigestGroups(database, some)
		if err != nil {
			return err
		}
		here, err := s.to.DigestGroups(database, some)
		if err != nil {
			return err
		}
		for i, key := range some {
			if here[i] != there[i] {
				s.stale.add(keyID{database, string(key)}, s.offset)
			}
		}
	}
	return nil
}

func (s *shard) compareLengths(database int, keys [][]byte) error {
	for _, c := range [...]*redisio.Conn{s.from, s.to} {
		c.Select(database)
		for _, key := range keys {
			c.Add("STRLEN", key)
		}
		c.Send()
	}
	for _, key := range keys {
		there, isString := s.from.Reply().(int64)
		here := s.to.Reply()
		if isString && (here != there || s.marks.get(database, key)&measured != 0) {
			s.stale.add(keyID{database, string(key)}, s.offset)
		}
	}
	return cmp.Or(s.from.Err(), s.to.Err())
}

// mendUntold comes between batches.
func (s *shard) mendUntold() error {
	s.mu.Lock()
	due := s.search == searchDue
	s.mu.Unlock()
	if !due {
		return nil
	}
	s.Log.Info("comparing the lengths of strings, since the source may have run BITFIELD")
	if err := s.findUntold(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.search, s.searchedAt = mending, s.offset
	return nil
}

// finishUntold is for an import that has caught up, and wants to end. It starts the search if one is needed,
// and reports whether that is over.
func (s *shard) finishUntold() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.search == unsearched && s.untold != (untold{}) {
		s.search = searchDue
	}
	if s.search == searchDue {
		s.spool.wake()
	}
	return s.search == unsearched || s.search == mended
}
