package script

import (
	"fmt"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"example.com/baton/internal/front/script/codegen"
)

func baseBuiltins() []builtin {
	nextPair := newBuiltin(builtin{"next", baseNext})
	nextIndex := newBuiltin(builtin{"ipairs", func(v *vm) int {
		i := v.integer(2) + 1
		if value := v.table().item(i); value != lua.LNil {
			return v.push(number(float64(i)), value)
		}
		return 0
	}})
	return []builtin{
		{"assert", baseAssert},
		{"error", baseError},
		{"getmetatable", baseGetMetatable},
		{"ipairs", func(v *vm) int { return v.push(nextIndex, v.table(), lua.LNumber(0)) }},
		{"next", baseNext},
		{"pairs", func(v *vm) int { return v.push(nextPair, v.table(), lua.LNil) }},
		{"pcall", basePCall},
		{"rawequal", func(v *vm) int {
			v.spend(lengthOf(v.any(1)) / bytesPerStep)
			return v.push(lua.LBool(v.arg(1) == v.any(2)))
		}},
		{"rawget", func(v *vm) int {
			return v.push(v.get(v.table(), v.any(2)))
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
		value = v.text(v.where(v.depth-1-level) + message)
	}
	v.raise(value)
	return 0
}

// basePCall gives a command's error as its text, as Redis does.
func basePCall(v *vm) int {
	v.push(v.any(1)) // makes room for the first result
	args := v.args()
	copy(args[1:], args)
	args[0] = lua.LTrue
	caught := v.protect(len(args)-2, codegen.All)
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
	v.top = v.frame().base + 2
	v.push(lua.LTrue, fn)
	caught := v.protect(0, codegen.All)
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
	if t, ok := value.(*table); ok && t != nil {
		return t.field(name)
	}
	return lua.LNil
}

func baseGetMetatable(v *vm) int {
	meta := v.metatableOf(v.any(1))
	if meta == nil {
		return v.push(lua.LNil)
	}
	if mask := meta.field("__metatable"); mask != lua.LNil {
		return v.push(mask)
	}
	return v.push(meta)
}

func baseSetMetatable(v *vm) int {
	t, meta := v.table(), v.arg(2)
	if len(v.args()) < 2 || meta != lua.LNil && meta.Type() != lua.LTTable {
		v.badArg(2, "nil or table expected")
	}
	if fieldOf(t.meta, "__metatable") != lua.LNil {
		v.failf("cannot change a protected metatable")
	}
	v.checkWritable(t)
	t.meta, _ = meta.(*table)
	return v.push(t)
}

func baseNext(v *vm) int {
	key, value := v.next(v.table(), v.arg(2))
	if key == lua.LNil {
		return v.push(key)
	}
	return v.push(key, value)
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
	// This is C's strtoul, which wraps a negative number and caps a large one.
	s, negative := strings.CutPrefix(strings.Trim(s, spaces), "-")
	if !negative {
		s = strings.TrimPrefix(s, "+")
	}
	if s = strings.ToLower(s); base == 16 {
		s = strings.TrimPrefix(s, "0x")
	}
	if s == "" || strings.Trim(s, "0123456789abcdefghijklmnopqrstuvwxyz"[:base]) != "" {
		return v.push(lua.LNil)
	}
	n, tooLarge := strconv.ParseUint(s, base, 64)
	if negative && tooLarge == nil {
		n = -n
	}
	return v.push(lua.LNumber(n))
}

func baseToString(v *vm) int {
	value := v.any(1)
	if method := v.metamethod(value, "__tostring"); method != lua.LNil {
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
	first, last := v.integerOr(2, 1), v.integerOr(3, v.length(t))
	n := max(last-first+1, 0)
	if n > maxResults {
		v.failf("too many results to unpack")
	}
	v.spend(n)
	for i := first; i <= last; i++ {
		v.push(t.item(i))
	}
	return n
}
