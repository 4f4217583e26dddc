package importer

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
)

// A mark says what of a key may ever have had a deadline, and how its value may differ from the source's.
type mark uint32

const (
	mortal       mark = 1 << iota // the key, or all of its fields
	mortalFields                  // any of its fields
	measured                      // see untold.go
	counted                       // as a HyperLogLog, so its bytes may differ from the source's
)

// marks holds four bits for each key, in 128 MiB. A key that is not mortal cannot have expired, so it needs no probe, and if a
// command finds it missing then it is simply new. Keys share bits, and a false mark costs at worst a needless copy.
type marks [1 << 25]atomic.Uint32

func (m *marks) place(database int, key []byte) (word *atomic.Uint32, shift uint64) {
	h := xxhash.Sum64(key) + uint64(database)
	return &m[h/8%uint64(len(m))], h % 8 * 4
}

func (m *marks) get(database int, key []byte) mark {
	word, shift := m.place(database, key)
	return mark(word.Load()>>shift) & (mortal | mortalFields | measured | counted)
}

func (m *marks) add(database int, key []byte, more mark) {
	word, shift := m.place(database, key)
	word.Or(uint32(more) << shift)
}

// marksOfAll are those of every key that is written to a database. An eviction is as an expiry.
func (s *shard) marksOfAll(database int) mark {
	if s.caches[database] {
		return mortal
	}
	return 0
}

// note is told of each value that is written whole. It returns the same value, which marks the key if its fields call for that.
func (s *shard) note(database int, key []byte, v rdb.Value, deadline int64) redisio.Value {
	more := s.marksOfAll(database)
	if s.written[database] = true; deadline != 0 {
		more = mortal
	}
	s.marks.add(database, key, more)
	return marking{v, s.marks, database, key}
}

type marking struct {
	rdb.Value
	marks    *marks
	database int
	key      []byte
}

func (m marking) Each(yield func(rdb.Item) bool) error {
	return m.Value.Each(func(it rdb.Item) bool {
		if it.Deadline != 0 {
			m.marks.add(m.database, m.key, mortal|mortalFields)
		}
		return yield(it)
	})
}
