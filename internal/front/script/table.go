package script

import (
	"math"
	"math/bits"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// table has Lua's two parts: items for the keys 1 to n, and fields for the rest.
//
// The parts grow when Lua's would, and by its rule. That matters because # of a table with holes may
// name any border, and which one Lua names depends on where its array ends. Scripts rely on the common
// cases without knowing it: {1, nil, 3} has length 3, and an empty table given only t[5] has length 0.
//
// Fields stay in the order in which they were added, so a script's results are the same on every node.
type table struct {
	items  []lua.LValue // lua.LNil in the holes
	fields []field      // their capacity is the size of Lua's hash part
	index  *fieldIndex  // nil while there are few fields
	layout *layout      // nil unless it is small, and its keys are numbers (layout.go)
	meta   *table
	frozen bool  // it outlives the run, so no script may change it
	churn  uint8 // how often following the layout has moved its fields
}

// field keeps its place when its value becomes nil, so that next can go on from it.
type field struct{ key, value lua.LValue }

type fieldIndex struct {
	names  map[string]int
	others map[lua.LValue]int
}

// fewFields are searched one by one.
const fewFields = 8

func (*table) Type() lua.LValueType { return lua.LTTable }
func (*table) String() string       { return "table" }

// newTable returns a table with room for some items, for a builtin to fill.
func (v *vm) newTable(items int) *table {
	v.allocate(tableBytes + items*slotBytes)
	return makeTable(items, 0)
}

func makeTable(items, fields int) *table {
	t := &table{items: make([]lua.LValue, items), fields: make([]field, 0, fields)}
	fillWithNil(t.items)
	if fields > fewFields {
		t.index = &fieldIndex{map[string]int{}, map[lua.LValue]int{}}
	}
	return t
}

func fillWithNil(values []lua.LValue) {
	for i := range values {
		values[i] = lua.LNil
	}
}

// roomFor rounds a number of fields up to a power of two.
func roomFor(fields int) int {
	if fields == 0 {
		return 0
	}
	return 1 << bits.Len(uint(fields-1))
}

// ordinal returns a key that could be an item's, or else 0.
func ordinal(key lua.LValue) int {
	if n, ok := key.(lua.LNumber); ok && 1 <= n && n <= math.MaxInt32 && n == lua.LNumber(int(n)) {
		return int(n)
	}
	return 0
}

// findName returns a field's place, or -1.
func (t *table) findName(name string) int {
	if t.index == nil {
		return slices.IndexFunc(t.fields, func(f field) bool {
			s, ok := f.key.(lua.LString)
			return ok && string(s) == name
		})
	}
	return t.index.names[name] - 1
}

// find is findName for any key.
func (t *table) find(key lua.LValue) int {
	if name, ok := key.(lua.LString); ok {
		return t.findName(string(name))
	}
	if t.index == nil {
		return slices.IndexFunc(t.fields, func(f field) bool { return f.key == key })
	}
	return t.index.others[key] - 1
}

func (t *table) valueAt(place int) lua.LValue {
	if place < 0 {
		return lua.LNil
	}
	return t.fields[place].value
}

// field is t[name], without metamethods.
func (t *table) field(name string) lua.LValue { return t.valueAt(t.findName(name)) }

// item is t[i], without metamethods.
func (t *table) item(i int) lua.LValue {
	if 1 <= i && i <= len(t.items) {
		return t.items[i-1]
	}
	if len(t.fields) == 0 {
		return lua.LNil
	}
	return t.valueAt(t.find(number(float64(i))))
}

// get is rawget.
func (v *vm) get(t *table, key lua.LValue) lua.LValue {
	if i := ordinal(key); 0 < i && i <= len(t.items) {
		return t.items[i-1]
	}
	v.spend(lengthOf(key) / bytesPerStep)
	return t.valueAt(t.find(key))
}

// set is rawset for builtins, whose table a census may not find yet.
func (v *vm) set(t *table, key, value lua.LValue) {
	v.checkWritable(t)
	before := t.partBytes()
	v.put(t, key, value)
	v.held += max(t.partBytes()-before, 0) // the parts that it has outgrown are garbage
}

func (t *table) partBytes() int { return len(t.items)*slotBytes + cap(t.fields)*fieldBytes }

func (v *vm) checkWritable(t *table) {
	if t.frozen {
		v.raise(v.text(v.where(v.depth-1) + "Attempt to modify a readonly table"))
	}
}

// put is rawset, even of a frozen table.
func (v *vm) put(t *table, key, value lua.LValue) {
	if i := ordinal(key); 0 < i && i <= len(t.items) {
		t.items[i-1] = value
		return
	}
	v.spend(1 + lengthOf(key)/(bytesPerStep/4))
	if place := t.find(key); place >= 0 {
		t.fields[place].value = value
		return
	}
	if n, isNumber := key.(lua.LNumber); isNumber && math.IsNaN(float64(n)) {
		v.failf("table index is NaN")
	} else if key == lua.LNil {
		v.failf("table index is nil")
	}
	t.dropRemoved(key)
	if v.spend(2); len(t.fields) == cap(t.fields) {
		v.makeRoom(t, key)
	}
	t.add(key, value)
}

// add stores a key that t lacks and has room for.
func (t *table) add(key, value lua.LValue) {
	if i := ordinal(key); 0 < i && i <= len(t.items) {
		t.items[i-1] = value
		return
	}
	t.layOut(key)
	if t.fields = append(t.fields, field{key, value}); t.index == nil {
		return
	}
	if name, ok := key.(lua.LString); ok {
		t.index.names[string(name)] = len(t.fields)
	} else {
		t.index.others[key] = len(t.fields)
	}
}

// makeRoom resizes a table whose fields are full, for one more key. The items get the largest
// power of two of which more than half would be used, and the fields get the rest.
func (v *vm) makeRoom(t *table, key lua.LValue) {
	var upTo [32]int // upTo[b] counts the keys above 2^(b-1), and up to 2^b
	total := 0
	count := func(i int) {
		if total++; i > 0 {
			upTo[bits.Len(uint(i-1))]++
		}
	}
	for _, f := range t.fields {
		if f.value != lua.LNil {
			count(ordinal(f.key))
		}
	}
	if total < len(t.fields) && t.layout == nil {
		// Lua would reuse a removed field's place. Some slack keeps a queue from being copied at every turn.
		v.resize(t, len(t.items), max(cap(t.fields), roomFor(total+total/4+1)))
		return
	}
	count(ordinal(key))
	v.spend(len(t.items) / 4)
	for i, item := range t.items {
		if item != lua.LNil {
			count(i + 1)
		}
	}
	items, used, sum := 0, 0, 0
	for b, n := range upTo {
		if sum += n; sum > 1<<b/2 {
			items, used = 1<<b, sum
		}
	}
	v.resize(t, items, roomFor(total-used))
}

// resize moves t's contents to parts of these sizes, which must hold them.
func (v *vm) resize(t *table, items, fields int) {
	v.grow(fields * fieldBytes)
	resized := makeTable(0, fields)
	if resized.items = t.items; items != len(t.items) {
		v.grow(items * slotBytes)
		resized.items = make([]lua.LValue, items)
		fillWithNil(resized.items[copy(resized.items, t.items):])
	}
	for i := items; i < len(t.items); i++ {
		if t.items[i] != lua.LNil {
			resized.add(number(float64(i+1)), t.items[i])
		}
	}
	for _, f := range t.fields {
		if v.spend(1 + lengthOf(f.key)/bytesPerStep); f.value != lua.LNil {
			resized.add(f.key, f.value)
		}
	}
	resized.layOutAsResized(t)
	t.items, t.fields, t.index, t.layout = resized.items, resized.fields, resized.index, resized.layout
	t.noteChurn()
}

// length is #t: a key with a value whose successor has none, or 0. It searches as Lua does.
func (v *vm) length(t *table) int {
	present, absent := 0, len(t.items)
	if absent == 0 || t.items[absent-1] != lua.LNil {
		for present, absent = absent, absent+1; absent < 1<<53 && t.item(absent) != lua.LNil; absent *= 2 {
			v.spend(4)
			present = absent
		}
	}
	v.spend(bits.Len(uint(absent-present)) / 4)
	for absent-present > 1 {
		if middle := (present + absent) / 2; t.item(middle) == lua.LNil {
			absent = middle
		} else {
			present = middle
		}
	}
	return present
}

// next goes through the items and then the fields. It pays for the holes that it passes.
func (v *vm) next(t *table, key lua.LValue) (nextKey, value lua.LValue) {
	v.spend(2 + lengthOf(key)/(bytesPerStep/4))
	from := ordinal(key)
	if key != lua.LNil && (from == 0 || from > len(t.items)) {
		place := t.find(key)
		if place < 0 {
			v.raise(v.text("invalid key to 'next'"))
		}
		from = len(t.items) + place + 1
	}
	i := from
	for i < len(t.items) && t.items[i] == lua.LNil {
		i++
	}
	for i >= len(t.items) && i < len(t.items)+len(t.fields) && t.fields[i-len(t.items)].value == lua.LNil {
		i++
	}
	switch v.spend((i - from) / 8); {
	case i < len(t.items):
		return number(float64(i + 1)), t.items[i]
	case i < len(t.items)+len(t.fields):
		f := t.fields[i-len(t.items)]
		return f.key, f.value
	}
	return lua.LNil, lua.LNil
}
