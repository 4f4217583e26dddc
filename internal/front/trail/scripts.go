package trail

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"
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

// Scripts is a copy of a gateway's cache, whose lock guards it.
type Scripts struct {
	shelves *shelves
	places  map[scriptKey]place // on the current shelf
}

type place struct{ start, end int }

// KeepScript adds one.
func (k *Scripts) KeepScript(s Script) {
	if k.shelves.ends[k.shelves.current.Load()].Load()+uint64(entryHeadBytes+len(s.Owner)+len(s.Source)) > shelfBytes {
		k.changeShelves()
	}
	shelf, state := k.shelves.current.Load(), byte(evaled)
	if s.Lasting {
		state = lasting
	}
	start := int(k.shelves.ends[shelf].Load())
	b := binary.LittleEndian.AppendUint32(append(k.shelves.bytes[shelf][:start], state), uint32(len(s.Owner)))
	b = binary.LittleEndian.AppendUint32(b, uint32(len(s.Source)))
	b = append(append(b, s.Owner...), s.Source...)
	if k.shelves.ends[shelf].Store(uint64(len(b))); k.places == nil {
		k.places = map[scriptKey]place{}
	}
	k.places[s.key()] = place{start, len(b)}
}

// DropScript is given one that has been kept.
func (k *Scripts) DropScript(s Script) {
	k.shelves.bytes[k.shelves.current.Load()][k.places[s.key()].start] = dropped
	delete(k.places, s.key())
}

func (k *Scripts) changeShelves() {
	from := k.shelves.current.Load()
	b := k.shelves.bytes[1-from][:0]
	for _, key := range slices.SortedFunc(maps.Keys(k.places), func(x, y scriptKey) int { return k.places[x].start - k.places[y].start }) {
		was, start := k.places[key], len(b)
		b = append(b, k.shelves.bytes[from][was.start:was.end]...)
		k.places[key] = place{start, len(b)}
	}
	k.shelves.ends[1-from].Store(uint64(len(b)))
	k.shelves.current.Store(1 - from)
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
