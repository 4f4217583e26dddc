package script

import (
	"math"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// Lua gives a new key the place of a removed one if its hash leads there, and that decides when a table is next resized.
// So a small table whose keys are all numbers follows where Lua would have put each field. Then # of a list in which nils
// were stored ends where it does in Lua. Lua's way can resize a table at every step of a queue, so a large one does not
// follow it, and a small one only for so long.

const maxLaidOutFields, maxLaidOutItems, maxChurn = 64, 1024, 64

// layout is Lua's hash part.
type layout struct {
	keys []lua.LValue // in each place, or nil if there has been none
}

// home is the place that a key's hash leads to.
func (l *layout) home(key lua.LValue) int {
	n := float64(key.(lua.LNumber))
	if n == 0 {
		return 0
	}
	b := math.Float64bits(n)
	return int((uint32(b) + uint32(b>>32)) % uint32((len(l.keys)-1)|1))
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
	if _, isNumber := key.(lua.LNumber); !isNumber || len(t.fields) == cap(t.fields) {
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
	if _, isNumber := key.(lua.LNumber); !isNumber || t.layout == nil {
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
		delete(t.index.others, old)
		for i := place; i < len(t.fields); i++ {
			t.index.others[t.fields[i].key] = i + 1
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
