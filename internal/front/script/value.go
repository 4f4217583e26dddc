package script

import (
	"math"
	"unsafe"

	lua "github.com/yuin/gopher-lua"

	"example.com/baton/internal/front/script/codegen"
)

// A value is gopher-lua's nil, boolean, number or string, or else a *table, a *function or jsonNull.

// function is a closure of Lua code or, if it has no proto, a builtin.
type function struct {
	proto    *codegen.Proto
	upvalues []*upvalue
	builtin
}

func (*function) Type() lua.LValueType { return lua.LTFunction }
func (*function) String() string       { return "function" }

// upvalue is a local that closures share. It is on the stack while its scope lasts, and then in value.
type upvalue struct {
	at    int // in the stack, or closed
	value lua.LValue
}

const closed = -1

// jsonNull is cjson.null.
type jsonNull struct{}

func (jsonNull) Type() lua.LValueType { return lua.LTUserData }
func (jsonNull) String() string       { return "userdata" }

var smallNumbers = func() (numbers [1024]lua.LValue) {
	for i := range numbers {
		numbers[i] = lua.LNumber(i)
	}
	return numbers
}()

// number returns f as a value, and allocates nothing for a small count.
func number(f float64) lua.LValue {
	if i := uint(int(f)); i < uint(len(smallNumbers)) && math.Float64bits(float64(i)) == math.Float64bits(f) {
		return smallNumbers[i]
	}
	return lua.LNumber(f)
}

// bytesOf returns s's own memory, which must not be changed.
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// stringOf returns b's own memory, which must never change again.
func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
