package script

import (
	"sort"

	lua "github.com/yuin/gopher-lua"
)

func tableBuiltins() []builtin {
	return []builtin{
		{"concat", tableConcat},
		{"getn", func(v *vm) int { return v.pushInt(length(v.table())) }},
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
	for i, last := v.integerOr(3, 1), v.integerOr(4, length(t)); i <= last; i++ {
		s, ok := v.toString(itemOf(t, i))
		if v.spend(2); !ok {
			v.failf("invalid value (%s) at index %d in table for 'concat'", itemOf(t, i).Type(), i)
		}
		if text = v.appendText(text, s); i < last {
			text = v.appendText(text, separator)
		}
	}
	return v.push(lua.LString(stringOf(text)))
}

func tableInsert(v *vm) int {
	t, nargs := v.table(), len(v.args())
	end := length(t) + 1
	if nargs != 2 && nargs != 3 {
		v.failf("wrong number of arguments to 'insert'")
	}
	at := end
	if nargs == 3 {
		at = v.integer(2)
	}
	if at < 1 {
		v.badArg(2, "position out of bounds")
	}
	if v.set(t, lua.LNumber(max(at, end)), v.arg(nargs)); at < end {
		v.spend((end - at) / 4)
		array := inside(t).array
		copy(array[at:], array[at-1:])
		array[at-1] = v.arg(nargs)
	}
	return 0
}

func tableRemove(v *vm) int {
	t := v.table()
	end := length(t)
	at := v.integerOr(2, end)
	if at < 1 || at > end {
		return 0
	}
	v.spend((end - at) / 4) // a frozen table has no array, and so never gets here
	return v.push(t.Remove(at))
}

func tableMaxN(v *vm) int {
	t := v.table()
	highest := lua.LNumber(length(t))
	v.spend(len(inside(t).keys))
	for _, key := range inside(t).keys {
		if n, ok := key.(lua.LNumber); ok && n > highest && t.RawGetH(key) != lua.LNil {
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
	sorted := v.newTable(length(t))
	inside(sorted).array = append(inside(sorted).array, inside(t).array...)
	items := inside(sorted).array
	v.push(sorted)
	sort.Slice(items, func(i, j int) bool {
		if less != lua.LNil {
			return lua.LVAsBool(v.call(less, items[i], items[j]))
		}
		v.spend(2 + min(lengthOf(items[i]), lengthOf(items[j]))/textPerStep)
		return v.l.LessThan(items[i], items[j])
	})
	copy(inside(t).array, items)
	return 0
}
