package script

import (
	"math"

	lua "github.com/yuin/gopher-lua"

	"example.com/baton/internal/front/script/codegen"
)

// Lua's operators, with their metamethods, as section 2.8 of the 5.1 manual defines them.

// maxInheritance is how far Lua follows a chain of __index or __newindex tables.
const maxInheritance = 100

func (v *vm) metatableOf(value lua.LValue) *table {
	switch value := value.(type) {
	case *table:
		return value.meta
	case lua.LString:
		return v.stringMeta
	}
	return nil
}

func (v *vm) metamethod(value lua.LValue, name string) lua.LValue {
	meta := v.metatableOf(value)
	if meta == nil {
		return lua.LNil
	}
	v.spend(1)
	return meta.field(name)
}

// eitherMetamethod is the first operand's, or else the second's.
func (v *vm) eitherMetamethod(x, y lua.LValue, name string) lua.LValue {
	if method := v.metamethod(x, name); method != lua.LNil {
		return method
	}
	return v.metamethod(y, name)
}

// sharedMetamethod is nil unless both operands have the same one.
func (v *vm) sharedMetamethod(x, y lua.LValue, name string) lua.LValue {
	if method := v.metamethod(x, name); method.Type() != lua.LTString && method == v.metamethod(y, name) {
		return method
	}
	return lua.LNil
}

// index is object[key].
func (v *vm) index(object, key lua.LValue) lua.LValue {
	for range maxInheritance {
		t, isTable := object.(*table)
		if isTable {
			if value := v.get(t, key); value != lua.LNil || t.meta == nil {
				return value
			}
		}
		switch method := v.metamethod(object, "__index"); {
		case method.Type() == lua.LTFunction:
			return v.call(method, object, key)
		case method != lua.LNil:
			object = method
		case isTable:
			return lua.LNil
		default:
			v.cannotIndex(object, key)
		}
	}
	v.failf("loop in gettable")
	return nil
}

// assign is object[key] = value.
func (v *vm) assign(object, key, value lua.LValue) {
	for range maxInheritance {
		t, isTable := object.(*table)
		if !isTable {
			v.cannotIndex(object, key)
		}
		v.checkWritable(t)
		switch method := v.metamethod(t, "__newindex"); {
		case method == lua.LNil || v.get(t, key) != lua.LNil:
			v.put(t, key, value)
			return
		case method.Type() == lua.LTFunction:
			v.call(method, t, key, value)
			return
		default:
			object = method
		}
	}
	v.failf("loop in settable")
}

func (v *vm) cannotIndex(object, key lua.LValue) {
	v.failf("attempt to index a %s value with key '%.200s'", object.Type(), v.describe(key))
}

var arithmeticEvents = [...]string{
	codegen.Add: "__add", codegen.Subtract: "__sub", codegen.Multiply: "__mul", codegen.Divide: "__div",
	codegen.Modulo: "__mod", codegen.Power: "__pow", codegen.Negate: "__unm",
}

// arithmetic takes numbers, and strings that spell them, as in ARGV[1] + 1.
func (v *vm) arithmetic(op codegen.Op, left, right lua.LValue) lua.LValue {
	x, okLeft := v.toNumber(left)
	y, okRight := v.toNumber(right)
	if okLeft && okRight {
		return number(v.compute(op, x, y))
	}
	if method := v.eitherMetamethod(left, right, arithmeticEvents[op]); method != lua.LNil {
		return v.call(method, left, right)
	}
	if okLeft {
		left = right
	}
	v.failf("attempt to perform arithmetic on a %s value", left.Type())
	return nil
}

func (v *vm) compute(op codegen.Op, x, y float64) float64 {
	switch op {
	case codegen.Add:
		return x + y
	case codegen.Subtract:
		return x - y
	case codegen.Multiply:
		return x * y
	case codegen.Divide:
		return x / y
	case codegen.Modulo:
		return x - float64(math.Floor(x/y)*y) // the conversion rounds, where some processors would fuse the two
	case codegen.Power:
		v.spend(4)
		return power(v, x, y)
	}
	return -x
}

// lengthOperator is #value. Lua 5.1 heeds no __len of a table.
func (v *vm) lengthOperator(value lua.LValue) lua.LValue {
	switch value := value.(type) {
	case *table:
		return number(float64(v.length(value)))
	case lua.LString:
		return number(float64(len(value)))
	}
	v.failf("attempt to get length of a %s value", value.Type())
	return nil
}

func (v *vm) concat(left, right lua.LValue) lua.LValue {
	x, okLeft := v.toString(left)
	y, okRight := v.toString(right)
	if okLeft && okRight {
		v.spend(3)
		v.grow(stringBytes + len(x) + len(y))
		return lua.LString(x + y)
	}
	if method := v.eitherMetamethod(left, right, "__concat"); method != lua.LNil {
		return v.call(method, left, right)
	}
	if okLeft {
		left = right
	}
	v.failf("attempt to concatenate a %s value", left.Type())
	return nil
}

func (v *vm) equal(x, y lua.LValue) bool {
	if v.spend(min(lengthOf(x), lengthOf(y)) / bytesPerStep); x == y {
		return true
	}
	if x.Type() != lua.LTTable || y.Type() != lua.LTTable {
		return false
	}
	method := v.sharedMetamethod(x, y, "__eq")
	return method != lua.LNil && lua.LVAsBool(v.call(method, x, y))
}

func (v *vm) less(left, right lua.LValue, orEqual bool) bool {
	switch x := left.(type) {
	case lua.LNumber:
		if y, ok := right.(lua.LNumber); ok {
			return x < y || orEqual && x == y
		}
	case lua.LString:
		if y, ok := right.(lua.LString); ok {
			v.spend(min(len(x), len(y)) / bytesPerStep)
			return x < y || orEqual && x == y
		}
	}
	if left.Type() != right.Type() {
		v.failf("attempt to compare %s with %s", left.Type(), right.Type())
	}
	if method := v.sharedMetamethod(left, right, "__le"); orEqual && method != lua.LNil {
		return lua.LVAsBool(v.call(method, left, right))
	}
	method := v.sharedMetamethod(left, right, "__lt")
	if method == lua.LNil {
		v.failf("attempt to compare two %s values", left.Type())
	}
	if orEqual {
		return !lua.LVAsBool(v.call(method, right, left))
	}
	return lua.LVAsBool(v.call(method, left, right))
}
