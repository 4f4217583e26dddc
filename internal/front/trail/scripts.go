package trail

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"example.com/baton/internal/platform/rank"
)

// shelfBytes is half as much again as a full cache takes.
const shelfBytes = 24 << 20

// An entry of a shelf is its state in one byte, the lengths of its owner and its source in four each, and those two.
const (
	entryHeadBytes           = 9
	dropped, evaled, lasting = 0, 1, 2
)

// shelves hold the scripts. New ones are added to the current shelf, and those that go are marked there. When it is
// full the other is filled afresh, so a crash at any moment leaves a whole list.
type shelves struct {
	current atomic.Uint64
	ends    [2]atomic.Uint64
	bytes   [2][shelfBytes]byte
}

// Script is one that is kept.
type Script struct {
	Owner, Hash string // LeftScripts gives no hash
	Lasting     bool
	Source      []byte
}

type scriptKey struct {
	owner, hash string
	lasting     bool
}

func (s Script) key() scriptKey { return scriptKey{s.Owner, s.Hash, s.Lasting} }

// Scripts is a copy of a gateway's cache. It is safe for concurrent use.
type Scripts struct {
	shelves *shelves

	mu     rank.Mutex[rank.Leaf]
	places map[scriptKey]uint64 // on the current shelf
}

// KeepScripts makes the copy equal to what cached returns. That is called under a lock, so the newest list is kept last.
func (k *Scripts) KeepScripts(cached func() []Script) {
	k.mu.Lock()
	defer k.mu.Unlock()
	all, shelf, old := cached(), k.shelves.current.Load(), k.places
	if fits := k.fill(shelf, all, old); !fits {
		k.shelves.ends[1-shelf].Store(0)
		k.fill(1-shelf, all, nil)
		k.shelves.current.Store(1 - shelf)
		return
	}
	for key, at := range old {
		if _, stays := k.places[key]; !stays {
			k.shelves.bytes[shelf][at] = dropped
		}
	}
}

// fill adds to a shelf the scripts that have no place on it, and sets places.
func (k *Scripts) fill(shelf uint64, all []Script, present map[scriptKey]uint64) (fits bool) {
	k.places = make(map[scriptKey]uint64, len(all))
	b := k.shelves.bytes[shelf][:k.shelves.ends[shelf].Load()]
	for _, s := range all {
		if at, has := present[s.key()]; has {
			k.places[s.key()] = at
			continue
		}
		if len(b)+entryHeadBytes+len(s.Owner)+len(s.Source) > shelfBytes {
			return false
		}
		k.places[s.key()] = uint64(len(b))
		state := byte(evaled)
		if s.Lasting {
			state = lasting
		}
		b = binary.LittleEndian.AppendUint32(append(b, state), uint32(len(s.Owner)))
		b = binary.LittleEndian.AppendUint32(b, uint32(len(s.Source)))
		b = append(append(b, s.Owner...), s.Source...)
		k.shelves.ends[shelf].Store(uint64(len(b)))
	}
	return true
}

// LeftScripts returns those of a predecessor.
func (k *Scripts) LeftScripts() (all []Script) {
	shelf := k.shelves.current.Load()
	for rest := k.shelves.bytes[shelf][:k.shelves.ends[shelf].Load()]; len(rest) > 0; {
		owner := rest[entryHeadBytes:][:binary.LittleEndian.Uint32(rest[1:])]
		source := rest[entryHeadBytes+len(owner):][:binary.LittleEndian.Uint32(rest[5:])]
		if rest[0] != dropped {
			all = append(all, Script{Owner: string(owner), Lasting: rest[0] == lasting, Source: slices.Clone(source)})
		}
		rest = rest[entryHeadBytes+len(owner)+len(source):]
	}
	return all
}
