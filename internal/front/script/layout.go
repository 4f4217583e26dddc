package script

import (
	"math"
	"math/bits"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// Lua gives a new key the place of a removed one if its hash leads there, and that decides when a table is next resized.
// So a small table follows where Lua would have put each field. Then # of a list in which nils
// were stored ends where it does in Lua. Lua's way can resize a table at every step of a queue, so a large one does not
// follow it, and a small one only for so long. Nor does one with a key that Lua hashes by its address.

const maxLaidOutFields, maxLaidOutItems, maxLaidOutName, maxChurn = 64, 1024, 256, 64

// layout is Lua's hash part.
type layout struct {
	keys []lua.LValue // in each place, or nil if there has been none
}

// home is the place that a key's hash leads to.
func (l *layout) home(key lua.LValue) int {
	switch key := key.(type) {
	case lua.LString:
		return int(hashOfName(string(key)) % uint32(len(l.keys)))
	case lua.LBool:
		if key {
			return 1 % len(l.keys)
		}
		return 0
	}
	n := float64(key.(lua.LNumber))
	if n == 0 {
		return 0
	}
	b := math.Float64bits(n)
	return int((uint32(b) + uint32(b>>32)) % uint32((len(l.keys)-1)|1))
}

// hashOfName is MurmurHash3's of 32 bits, seeded with the length, as in Valkey. Redis has another.
func hashOfName(name string) uint32 {
	size := uint32(len(name))
	h, word := size, uint32(0)
	scramble := func(word uint32) uint32 { return bits.RotateLeft32(word*0xcc9e2d51, 15) * 0x1b873593 }
	for i := range len(name) {
		if word |= uint32(name[i]) << (i % 4 * 8); i%4 == 3 {
			h, word = bits.RotateLeft32(h^scramble(word), 13)*5+0xe6546b64, 0
		}
	}
	h ^= scramble(word) ^ size
	h = (h ^ h>>16) * 0x85ebca6b
	h = (h ^ h>>13) * 0xc2b2ae35
	return h ^ h>>16
}

func hasHome(key lua.LValue) bool {
	switch key := key.(type) {
	case lua.LNumber, lua.LBool:
		return true
	case lua.LString:
		return len(key) <= maxLaidOutName
	}
	return false
}

// place puts a key in its home, unless another is at home there. Whichever has to yield gets the last free place.
func (l *layout) place(key lua.LValue) {
	at := l.home(key)
	if other := l.keys[at]; other != nil {
		free := len(l.keys) - 1
		for l.keys[free] != nil {
			free--
		}
		if l.home(other) == at {
			at = free
		} else {
			l.keys[free] = other
		}
	}
	l.keys[at] = key
}

// layOut comes before a key is added to the fields.
func (t *table) layOut(key lua.LValue) {
	if !hasHome(key) || len(t.fields) == cap(t.fields) {
		t.layout = nil
		return
	}
	if len(t.fields) == 0 && t.churn < maxChurn && cap(t.fields) <= maxLaidOutFields && len(t.items) <= maxLaidOutItems {
		t.layout = &layout{make([]lua.LValue, cap(t.fields))}
	}
	if t.layout != nil {
		t.layout.place(key)
	}
}

// layOutAsResized places the fields in the order in which Lua moves them: former items, and then the old places backwards.
func (t *table) layOutAsResized(old *table) {
	if t.layout == nil || old.layout == nil {
		return
	}
	clear(t.layout.keys)
	for _, f := range t.fields {
		if i := ordinal(f.key); 0 < i && i <= len(old.items) {
			t.layout.place(f.key)
		}
	}
	for _, key := range slices.Backward(old.layout.keys) {
		if key != nil && t.find(key) >= 0 {
			t.layout.place(key)
		}
	}
}

// dropRemoved forgets the removed field whose place Lua would give to a new key, if there is one.
func (t *table) dropRemoved(key lua.LValue) {
	if t.layout == nil || !hasHome(key) {
		return
	}
	at := t.layout.home(key)
	old := t.layout.keys[at]
	if old == nil {
		return
	}
	place := t.find(old)
	if t.fields[place].value != lua.LNil {
		return
	}
	if t.layout.keys[at], t.fields = nil, slices.Delete(t.fields, place, place+1); t.index != nil {
		t.index.remove(old)
		for i := place; i < len(t.fields); i++ {
			t.index.set(t.fields[i].key, i)
		}
	}
	t.noteChurn()
}

// noteChurn is called when the fields have been moved.
func (t *table) noteChurn() {
	if t.churn == maxChurn {
		t.layout = nil
	} else if t.layout != nil {
		t.churn++
	}
}
