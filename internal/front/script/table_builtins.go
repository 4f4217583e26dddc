package script

import (
	"sort"

	lua "github.com/yuin/gopher-lua"
)

func tableBuiltins() []builtin {
	return []builtin{
		{"concat", tableConcat},
		{"getn", func(v *vm) int { return v.pushInt(v.length(v.table())) }},
		{"insert", tableInsert},
		{"maxn", tableMaxN},
		{"remove", tableRemove},
		{"sort", tableSort},
	}
}

func tableConcat(v *vm) int {
	t, separator := v.table(), ""
	if v.arg(2) != lua.LNil {
		separator = v.str(2)
	}
	var text []byte
	for i, last := v.integerOr(3, 1), v.integerOr(4, v.length(t)); i <= last; i++ {
		s, ok := v.toString(t.item(i))
		if v.spend(2); !ok {
			v.failf("invalid value (%s) at index %d in table for 'concat'", t.item(i).Type(), i)
		}
		if text = v.appendText(text, s); i < last {
			text = v.appendText(text, separator)
		}
	}
	return v.push(lua.LString(stringOf(text)))
}

func tableInsert(v *vm) int {
	t, nargs := v.table(), len(v.args())
	if nargs != 2 && nargs != 3 {
		v.failf("wrong number of arguments to 'insert'")
	}
	end := v.length(t) + 1
	at := end
	if nargs == 3 {
		at = v.integer(2)
	}
	if at < end {
		v.set(t, number(float64(end)), t.item(end-1))
		v.shift(t, at, end-2, +1)
	}
	v.set(t, number(float64(at)), v.arg(nargs))
	return 0
}

func tableRemove(v *vm) int {
	t := v.table()
	end := v.length(t)
	at := v.integerOr(2, end)
	if at < 1 || at > end {
		return 0
	}
	v.push(t.item(at))
	v.shift(t, at+1, end, -1)
	v.set(t, number(float64(end)), lua.LNil)
	return 1
}

// shift moves the items from first to last by one place, up or down.
func (v *vm) shift(t *table, first, last, by int) {
	if 1 <= min(first, first+by) && first <= last && max(last, last+by) <= len(t.items) { // no frozen table has items
		v.spend((last - first) / 4)
		copy(t.items[first-1+by:], t.items[first-1:last])
		return
	}
	for n := range last - first + 1 {
		i := first + n
		if by > 0 {
			i = last - n
		}
		v.spend(4)
		v.set(t, number(float64(i+by)), t.item(i))
	}
}

func tableMaxN(v *vm) int {
	var highest lua.LNumber
	for key := range v.pairs(v.table()) {
		if n, ok := key.(lua.LNumber); ok && n > highest {
			highest = n
		}
	}
	return v.push(highest)
}

func tableSort(v *vm) int {
	t, less := v.table(), v.arg(2)
	if less != lua.LNil && less.Type() != lua.LTFunction {
		v.wrongType(2, "function")
	}
	// Sort a copy, since the comparison may change the table. On the stack, a census finds it.
	sorted := v.newTable(v.length(t))
	v.push(sorted)
	items := sorted.items
	v.spend(2 * len(items))
	for i := range items {
		items[i] = t.item(i + 1)
	}
	sort.Slice(items, func(i, j int) bool {
		if less != lua.LNil {
			return lua.LVAsBool(v.call(less, items[i], items[j]))
		}
		v.spend(2)
		return v.less(items[i], items[j], false)
	})
	for i, item := range items {
		v.set(t, number(float64(i+1)), item)
	}
	return 0
}
