package script

import (
	lua "github.com/yuin/gopher-lua"

	"example.com/baton/internal/front/script/codegen"
)

// enter sets up the registers of the Lua function at a place in the stack. It returns how many values "..." has,
// which are just below the registers.
func (v *vm) enter(f *frame, at int) (varargs int) {
	p, args := f.function.proto, v.top-at-1
	if f.base, f.pc = at+1, 0; p.Variadic {
		f.base, varargs = v.top, max(args-p.Parameters, 0)
	}
	v.moveValues(f.base, at+1, args, p.Parameters)
	v.top = f.base + p.Registers
	v.reserve(v.top)
	return varargs
}

// operand is RK[x].
func (v *vm) operand(f *frame, x int32) lua.LValue {
	if x < 0 {
		return f.function.proto.Constants[^x]
	}
	return v.stack[f.base+int(x)]
}

// take ends the stack behind count registers from first, and returns their number.
// With codegen.All the previous instruction has ended it already.
func (v *vm) take(first int, count int32) int {
	if count != codegen.All {
		v.top = first + int(count)
	}
	return v.top - first
}

// interpret runs the Lua function at a place in the stack, and returns where its results are.
// Each instruction costs a step, and whatever may take longer pays for the rest itself.
func (v *vm) interpret(f *frame, at int) (first, count int) {
	varargs := v.enter(f, at)
	for {
		v.spend(1)
		p := f.function.proto
		in := p.Code[f.pc]
		f.pc++
		a := f.base + int(in.A)
		var result lua.LValue // for R[A]; stored last, since working it out may move the stack
		switch in.Op {
		case codegen.Move:
			result = v.operand(f, in.B)
		case codegen.LoadNil:
			fillWithNil(v.stack[a : f.base+int(in.B)+1])
		case codegen.LoadFalse:
			result = lua.LFalse
			f.pc++
		case codegen.GetUpvalue:
			result = *v.variable(f.function.upvalues[in.B])
		case codegen.SetUpvalue:
			*v.variable(f.function.upvalues[in.B]) = v.stack[a]
		case codegen.GetGlobal:
			result = v.index(v.globals, v.operand(f, in.B))
		case codegen.SetGlobal:
			v.assign(v.globals, v.operand(f, in.B), v.stack[a])
		case codegen.GetField:
			result = v.index(v.operand(f, in.B), v.operand(f, in.C))
		case codegen.SetField:
			v.assign(v.stack[a], v.operand(f, in.B), v.operand(f, in.C))
		case codegen.GetMethod:
			v.stack[a+1] = v.operand(f, in.B)
			result = v.index(v.stack[a+1], v.operand(f, in.C))
		case codegen.NewTable:
			items, fields := int(in.B), roomFor(int(in.C))
			v.grow(tableBytes + items*slotBytes + fields*fieldBytes)
			result = makeTable(items, fields)
		case codegen.SetItems:
			t, end := v.stack[a].(*table), int(in.C)+v.take(a+1, in.B)
			if end > len(t.items) {
				v.resize(t, end, cap(t.fields))
			}
			copy(t.items[in.C:], v.stack[a+1:v.top])
			v.top = f.base + p.Registers

		case codegen.Add, codegen.Subtract, codegen.Multiply, codegen.Divide, codegen.Modulo, codegen.Power:
			result = v.arithmetic(in.Op, v.operand(f, in.B), v.operand(f, in.C))
		case codegen.Negate:
			result = v.arithmetic(in.Op, v.operand(f, in.B), v.operand(f, in.B))
		case codegen.Not:
			result = lua.LBool(lua.LVIsFalse(v.operand(f, in.B)))
		case codegen.Length:
			result = v.lengthOperator(v.operand(f, in.B))
		case codegen.Concat:
			result = v.concat(v.operand(f, in.B), v.operand(f, in.C))

		case codegen.Jump:
			f.pc = int(in.B)
		case codegen.Equal:
			f.skipUnless(in, v.equal(v.operand(f, in.B), v.operand(f, in.C)))
		case codegen.Less, codegen.LessOrEqual:
			f.skipUnless(in, v.less(v.operand(f, in.B), v.operand(f, in.C), in.Op == codegen.LessOrEqual))
		case codegen.Test:
			f.skipUnless(in, lua.LVAsBool(v.operand(f, in.B)))

		case codegen.ForPrepare:
			v.prepareLoop(v.stack[a : a+3])
			f.pc = int(in.B)
		case codegen.ForNumber:
			limit, step := v.stack[a+1].(lua.LNumber), v.stack[a+2].(lua.LNumber)
			if i := v.stack[a].(lua.LNumber) + step; step > 0 && i <= limit || !(step > 0) && limit <= i {
				result = number(float64(i))
				v.stack[a+3], f.pc = result, int(in.B)
			}
		case codegen.ForEach:
			v.moveValues(a+3, a, 3, 3)
			v.invoke(a+3, int(in.C))
			if v.top = f.base + p.Registers; v.stack[a+3] != lua.LNil {
				v.stack[a+2], f.pc = v.stack[a+3], int(in.B)
			}

		case codegen.Call, codegen.TailCall:
			v.take(a+1, in.B)
			if fn := v.callee(a); in.Op == codegen.TailCall && fn.proto != nil {
				v.spend(2)
				v.closeUpvalues(f.base)
				v.moveValues(at, a, v.top-a, codegen.All)
				f.function = fn
				varargs = v.enter(f, at)
			} else if v.invoke(a, int(in.C)); in.C != codegen.All {
				v.top = f.base + p.Registers
			}
		case codegen.Return:
			v.closeUpvalues(f.base)
			return a, v.take(a, in.B)
		case codegen.Vararg:
			if v.moveValues(a, f.base-varargs, varargs, int(in.B)); in.B != codegen.All {
				v.top = f.base + p.Registers
			}
		case codegen.PackVararg:
			v.grow(tableBytes + varargs*slotBytes + fieldBytes)
			t := makeTable(varargs, 1)
			copy(t.items, v.stack[f.base-varargs:])
			t.add(lua.LString("n"), lua.LNumber(varargs))
			result = t
		case codegen.Closure:
			result = v.newClosure(f, p.Functions[in.B])
		case codegen.Close:
			v.closeUpvalues(a)
		}
		if result != nil {
			v.stack[a] = result
		}
	}
}

func (f *frame) skipUnless(in codegen.Instruction, holds bool) {
	if holds != (in.A == 1) {
		f.pc++
	}
}

// prepareLoop turns a for loop's start, limit and step into numbers, and goes one step back from the start.
func (v *vm) prepareLoop(registers []lua.LValue) {
	var n [3]float64
	for i, what := range [...]string{"initial value", "limit", "step"} {
		var ok bool
		if n[i], ok = v.toNumber(registers[i]); !ok {
			v.failf("'for' %s must be a number", what)
		}
	}
	registers[0], registers[1], registers[2] = number(n[0]-n[2]), number(n[1]), number(n[2])
}
