package script

import (
	"slices"

	lua "github.com/yuin/gopher-lua"

	"example.com/baton/internal/front/script/codegen"
)

// All functions share one stack of values. A caller pushes a function and its arguments, and
// invoke replaces them by the results. While the function runs, its part of the stack is:
//
//	| function | the arguments, if it takes "..." | registers, parameters first | what it pushes |
//	  ^ at                                          ^ base                                        ^ top
//
// A builtin has only its arguments from base on. The stack moves when it grows, so keep indexes into it, not slices.

const (
	maxCallDepth = 2000
	maxStack     = 1 << 16
	// maxResults bounds what one builtin may push, as in Lua.
	maxResults = 8000
)

// frame is a call in progress.
type frame struct {
	function *function
	base     int
	wanted   int // results, or codegen.All
	pc       int // of the next instruction
}

func (v *vm) frame() *frame { return &v.frames[v.depth-1] }

// reserve makes the stack at least this long.
func (v *vm) reserve(length int) {
	if length > len(v.stack) {
		v.growStack(length)
	}
}

func (v *vm) growStack(length int) {
	if length > maxStack {
		v.stop(ErrTooMuchMemory)
	}
	v.stack = append(v.stack, make([]lua.LValue, min(2*length, maxStack)-len(v.stack))...)
}

// invoke calls the function at a place in the stack, with all that is above it.
func (v *vm) invoke(at, wanted int) {
	fn := v.callee(at)
	if v.spend(2); v.depth == maxCallDepth {
		v.stop(ErrTooMuchMemory)
	}
	v.depth++
	f := v.frame()
	*f = frame{function: fn, base: at + 1, wanted: wanted}
	var first, count int
	if fn.proto != nil {
		first, count = v.interpret(f, at)
	} else {
		v.spend(stepsPerBuiltin + (v.top-at)/4)
		held := v.held
		count = fn.run(v)
		first, v.held = v.top-count, held
	}
	f.function = nil
	v.depth--
	v.moveValues(at, first, count, wanted)
}

// moveValues puts count values from first at to, cut or padded to the number wanted, and ends the stack behind them.
func (v *vm) moveValues(to, first, count, wanted int) {
	if wanted == codegen.All {
		wanted = count
	}
	v.spend(wanted / 8)
	v.top = to + wanted
	v.reserve(v.top)
	moved := copy(v.stack[to:v.top], v.stack[first:first+count])
	fillWithNil(v.stack[to+moved : v.top])
}

// callee returns the function at a place in the stack. A table there becomes the first argument of its __call.
func (v *vm) callee(at int) *function {
	if fn, ok := v.stack[at].(*function); ok {
		return fn
	}
	fn, ok := v.metamethod(v.stack[at], "__call").(*function)
	if !ok {
		v.failf("attempt to call a %s value", v.stack[at].Type())
	}
	v.push(fn)
	v.spend((v.top - at) / 8)
	copy(v.stack[at+1:v.top], v.stack[at:])
	v.stack[at] = fn
	return fn
}

// call calls a function from a builtin or an operator, and returns its first result.
func (v *vm) call(fn lua.LValue, args ...lua.LValue) lua.LValue {
	at := v.top
	v.push(fn)
	v.push(args...)
	v.invoke(at, 1)
	v.top = at
	return v.stack[at]
}

// newClosure makes a function inside the one that f runs.
func (v *vm) newClosure(f *frame, proto *codegen.Proto) *function {
	v.grow(functionBytes + len(proto.Upvalues)*upvalueBytes)
	fn := &function{proto: proto, upvalues: make([]*upvalue, len(proto.Upvalues))}
	for i, u := range proto.Upvalues {
		if u.InRegister {
			fn.upvalues[i] = v.openUpvalue(f.base + u.Index)
		} else {
			fn.upvalues[i] = f.function.upvalues[u.Index]
		}
	}
	return fn
}

// openUpvalue returns the one upvalue of a place in the running function's registers.
func (v *vm) openUpvalue(at int) *upvalue {
	i, found := slices.BinarySearchFunc(v.open, at, func(u *upvalue, at int) int { return u.at - at })
	if v.spend(2 + (len(v.open)-i)/16); !found {
		v.open = slices.Insert(v.open, i, &upvalue{at: at})
	}
	return v.open[i]
}

// closeUpvalues takes off the stack the locals from a place on that closures use.
func (v *vm) closeUpvalues(from int) {
	for last := len(v.open) - 1; last >= 0 && v.open[last].at >= from; last-- {
		u := v.open[last]
		u.value, u.at = v.stack[u.at], closed
		v.open[last], v.open = nil, v.open[:last]
	}
}

// variable returns where an upvalue's value is now.
func (v *vm) variable(u *upvalue) *lua.LValue {
	if u.at == closed {
		return &u.value
	}
	return &v.stack[u.at]
}
