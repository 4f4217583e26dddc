package script

import (
	"fmt"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func (v *vm) baseBuiltins() []builtin {
	nextPair := v.newBuiltin(builtin{"next", baseNext})
	nextIndex := v.newBuiltin(builtin{"ipairs", func(v *vm) int {
		i := v.integer(2) + 1
		if value := v.table().RawGetInt(i); value != lua.LNil {
			return v.push(lua.LNumber(i), value)
		}
		return 0
	}})
	return []builtin{
		{"assert", baseAssert},
		{"error", baseError},
		{"getmetatable", func(v *vm) int { return v.push(v.metatableOf(v.any(1))) }},
		{"ipairs", func(v *vm) int { return v.push(nextIndex, v.table(), lua.LNumber(0)) }},
		{"next", baseNext},
		{"pairs", func(v *vm) int { return v.push(nextPair, v.table(), lua.LNil) }},
		{"pcall", basePCall},
		{"rawequal", func(v *vm) int {
			v.spend(lengthOf(v.any(1)) / bytesPerStep)
			return v.push(lua.LBool(v.arg(1) == v.any(2)))
		}},
		{"rawget", func(v *vm) int {
			v.spend(lengthOf(v.arg(2)) / bytesPerStep)
			return v.push(v.table().RawGet(v.any(2)))
		}},
		{"rawset", func(v *vm) int {
			v.set(v.table(), v.any(2), v.any(3))
			return v.push(v.arg(1))
		}},
		{"select", baseSelect},
		{"setmetatable", baseSetMetatable},
		{"tonumber", baseToNumber},
		{"tostring", baseToString},
		{"type", func(v *vm) int { return v.push(lua.LString(v.any(1).Type().String())) }},
		{"unpack", baseUnpack},
		{"xpcall", baseXPCall},
	}
}

func baseAssert(v *vm) int {
	if lua.LVAsBool(v.any(1)) {
		return len(v.args())
	}
	if v.arg(2) == lua.LNil {
		v.failf("assertion failed!")
	}
	v.failf("%s", v.str(2))
	return 0
}

func baseError(v *vm) int {
	value, level := v.arg(1), v.integerOr(2, 1)
	if message, ok := v.toString(value); ok && level > 0 {
		f := v.state.currentFrame
		for ; level > 0 && f != nil; level-- {
			f = f.Parent
		}
		value = v.text(where(f) + message)
	}
	v.raise(value)
	return 0
}

// basePCall gives a command's error as its text, as Redis does.
func basePCall(v *vm) int {
	fn := v.any(1)
	v.l.Insert(fn, 1)
	v.args()[0] = lua.LTrue
	caught := v.protect(len(v.args())-2, lua.MultRet)
	if caught == nil {
		return len(v.args())
	}
	if message, ok := fieldOf(caught.value, "err").(lua.LString); ok {
		return v.push(lua.LFalse, message)
	}
	return v.push(lua.LFalse, caught.value)
}

func baseXPCall(v *vm) int {
	fn, handler := v.arg(1), v.any(2)
	v.l.SetTop(2)
	v.push(lua.LTrue, fn)
	caught := v.protect(0, lua.MultRet)
	if caught == nil {
		return len(v.args()) - 2
	}
	if v.push(lua.LFalse, handler, caught.value); v.protect(1, 1) != nil {
		v.push(lua.LString("error in error handling"))
	}
	return 2
}

// fieldOf returns a field of a table, or nil for any other value.
func fieldOf(value lua.LValue, name string) lua.LValue {
	if t, ok := value.(*lua.LTable); ok {
		return t.RawGetString(name)
	}
	return lua.LNil
}

func (v *vm) metatableOf(value lua.LValue) lua.LValue {
	if meta := v.l.GetMetatable(value); meta != lua.LValue(v.frozen) {
		return meta
	}
	return lua.LNil
}

func baseSetMetatable(v *vm) int {
	t, meta := v.table(), v.arg(2)
	if len(v.args()) < 2 || meta != lua.LNil && meta.Type() != lua.LTTable {
		v.badArg(2, "nil or table expected")
	}
	if fieldOf(t.Metatable, "__metatable") != lua.LNil {
		v.failf("cannot change a protected metatable")
	}
	v.checkWritable(t)
	t.Metatable = meta
	return v.push(t)
}

func baseNext(v *vm) int {
	key, value := v.next(v.table(), v.arg(2))
	if key == lua.LNil {
		return v.push(key)
	}
	return v.push(key, value)
}

// next pays for the holes that it passes, and for removed keys unless it is going on from its last answer.
func (v *vm) next(target *lua.LTable, key lua.LValue) (nextKey, value lua.LValue) {
	t := inside(target)
	v.spend(4 + lengthOf(key)/(bytesPerStep/4))
	if v.lastNext.table != lua.LValue(target) || key == lua.LNil || v.lastNext.key != key {
		v.spend(2 * (len(t.keys) - len(t.dict) - len(t.strdict)))
	}
	n, isNumber := key.(lua.LNumber)
	if key == lua.LNil || isNumber && n >= 1 && n <= maxArrayLength && n == lua.LNumber(int(n)) {
		for i := int(n); i < len(t.array); i++ {
			if v.spend(1); t.array[i] != lua.LNil {
				nextKey, value = lua.LNumber(i+1), t.array[i]
				break
			}
		}
		// The array may have shrunk since, and the library only goes on to the maps from its very end.
		if key = lua.LNumber(len(t.array)); len(t.array) == 0 {
			key = lua.LNil
		}
	}
	if nextKey == nil {
		nextKey, value = target.Next(key)
	}
	v.lastNext.table, v.lastNext.key = target, nextKey
	return nextKey, value
}

func baseSelect(v *vm) int {
	top := len(v.args())
	if s, _ := v.arg(1).(lua.LString); strings.HasPrefix(string(s), "#") {
		return v.pushInt(top - 1)
	}
	i := min(v.integer(1), top)
	if i < 0 {
		i += top
	}
	if i < 1 {
		v.badArg(1, "index out of range")
	}
	return top - i
}

func baseToNumber(v *vm) int {
	base := v.integerOr(2, 10)
	if base == 10 {
		if n, ok := v.toNumber(v.any(1)); ok {
			return v.push(lua.LNumber(n))
		}
		return v.push(lua.LNil)
	}
	s := v.str(1)
	if v.spend(len(s)); base < 2 || base > 36 {
		v.badArg(2, "base out of range")
	}
	if s = strings.Trim(s, spaces); base == 16 {
		s = strings.TrimPrefix(strings.ToLower(s), "0x")
	}
	if n, err := strconv.ParseUint(s, base, 64); err == nil {
		return v.push(lua.LNumber(n))
	}
	return v.push(lua.LNil)
}

func baseToString(v *vm) int {
	value := v.any(1)
	if method := v.l.GetMetaField(value, "__tostring"); method != lua.LNil {
		return v.push(v.call(method, value))
	}
	if value.Type() == lua.LTString {
		return v.push(value)
	}
	return v.push(v.text(v.describe(value)))
}

// describe is tostring without metamethods.
func (v *vm) describe(value lua.LValue) string {
	if s, ok := v.toString(value); ok {
		return s
	}
	if value == lua.LNil || value.Type() == lua.LTBool {
		return value.String()
	}
	if v.serials == nil {
		v.serials = map[lua.LValue]int{}
	}
	if v.spend(20); v.serials[value] == 0 {
		v.serials[value] = len(v.serials) + 1
	}
	return fmt.Sprintf("%s: 0x%08x", value.Type(), v.serials[value])
}

func baseUnpack(v *vm) int {
	t := v.table()
	first, last := v.integerOr(2, 1), v.integerOr(3, length(t))
	n := max(last-first+1, 0)
	if n > maxResults {
		v.failf("too many results to unpack")
	}
	v.spend(n)
	for i := first; i <= last; i++ {
		v.push(itemOf(t, i))
	}
	return n
}

func itemOf(t *lua.LTable, i int) lua.LValue {
	if 1 <= i && i <= maxArrayLength {
		return t.RawGetInt(i)
	}
	return t.RawGetH(lua.LNumber(i))
}
