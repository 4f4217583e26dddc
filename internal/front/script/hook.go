package script

import (
	"math"

	lua "github.com/yuin/gopher-lua"
)

// Done is the sandbox's hook. The library calls it before each instruction, to ask
// whether its context has ended. It never has: instead Done looks at the instruction,
// refuses it if it would change a frozen table, and charges what it is about to cost.
//
//	| opcode: 6 bits | A: 8 | C: 9 | B: 9 |
func (v *vm) Done() <-chan struct{} {
	if v.spend(1); v.state.reg.top > maxRegisters {
		v.stop(ErrTooMuchMemory)
	}
	f := v.state.currentFrame
	if instruction := f.Fn.Proto.Code[f.Pc-1]; watched>>(instruction>>26)&1 != 0 {
		v.inspect(f, instruction)
	}
	return nil
}

// watched has a bit for each opcode that inspect knows.
const watched uint64 = 1<<lua.OP_SETGLOBAL | 1<<lua.OP_SETTABLE | 1<<lua.OP_SETTABLEKS | 1<<lua.OP_GETTABLE |
	1<<lua.OP_NEWTABLE | 1<<lua.OP_SETLIST | 1<<lua.OP_LEN | 1<<lua.OP_CONCAT | 1<<lua.OP_CLOSURE | 1<<lua.OP_VARARG |
	1<<lua.OP_EQ | 1<<lua.OP_LT | 1<<lua.OP_LE | 1<<lua.OP_MOD | 1<<lua.OP_POW | 1<<lua.OP_FORPREP | 1<<lua.OP_CALL |
	1<<lua.OP_TAILCALL | 1<<lua.OP_RETURN | 1<<lua.OP_CLOSE

func (v *vm) inspect(f *frame, instruction uint32) {
	a, b, c := int(instruction>>18&0xff), int(instruction&0x1ff), int(instruction>>9&0x1ff)
	registers := v.state.reg.array[f.LocalBase:]
	operand := func(i int) lua.LValue {
		if i > 0xff {
			return f.Fn.Proto.Constants[i&0xff]
		}
		return registers[i]
	}
	switch int(instruction >> 26) {
	case lua.OP_SETGLOBAL:
		v.checkWritable(v.l.G.Global)
	case lua.OP_SETTABLE, lua.OP_SETTABLEKS:
		if t := v.destination(registers[a], operand(b)); t != nil {
			v.prepareSet(t, operand(b))
		}
	case lua.OP_GETTABLE:
		v.spend(lengthOf(operand(c)) / bytesPerStep)
	case lua.OP_NEWTABLE:
		v.grow(tableBytes + b*slotBytes + min(c, 1)*mapsBytes)
	case lua.OP_SETLIST:
		v.grow(max(b, v.state.reg.top-f.LocalBase-a) * slotBytes)
	case lua.OP_LEN:
		if t, ok := operand(b).(*lua.LTable); ok {
			length(t)
		}
	case lua.OP_CONCAT:
		v.prepareConcat(registers[b : c+1])
	case lua.OP_CLOSURE:
		upvalues := int(f.Fn.Proto.FunctionPrototypes[instruction&0x3ffff].NumUpvalues)
		v.grow(functionBytes + upvalues*upvalueBytes)
		v.spend(upvalues * v.state.openUpvalues() / 2)
	case lua.OP_TAILCALL, lua.OP_RETURN, lua.OP_CLOSE:
		v.spend(1 + v.state.openUpvalues()/2)
	case lua.OP_VARARG:
		v.spend(f.NArgs)
	case lua.OP_CALL:
		v.spend(2)
	case lua.OP_EQ:
		v.spend(min(lengthOf(operand(b)), lengthOf(operand(c))) / bytesPerStep)
	case lua.OP_LT, lua.OP_LE:
		v.spend(min(lengthOf(operand(b)), lengthOf(operand(c))) / textPerStep)
	case lua.OP_MOD:
		x, _ := operand(b).(lua.LNumber)
		y, _ := operand(c).(lua.LNumber)
		v.spendOnModulo(float64(x), float64(y))
	case lua.OP_POW:
		v.spend(4)
	case lua.OP_FORPREP:
		// Lua takes strings here, as in "for i = 1, ARGV[1]", and the library does not.
		for i := a; i < a+3; i++ {
			if _, ok := registers[i].(lua.LString); !ok {
				continue
			}
			if n, ok := v.toNumber(registers[i]); ok {
				registers[i] = lua.LNumber(n)
			}
		}
	}
}

// spendOnModulo pays for math.Mod, which loops once for each bit of the quotient.
func (v *vm) spendOnModulo(x, y float64) {
	_, high := math.Frexp(x)
	_, low := math.Frexp(y)
	v.spend(max(high-low, 0))
}

// destination returns the table that object[key] = value will change, following
// __newindex. It returns nil if a function will be called or an error raised.
func (v *vm) destination(object, key lua.LValue) *lua.LTable {
	for range lua.MaxTableGetLoop {
		t, ok := object.(*lua.LTable)
		if !ok {
			return nil
		}
		meta, ok := t.Metatable.(*lua.LTable)
		if !ok {
			return t
		}
		v.spend(4 + lengthOf(key)/bytesPerStep)
		if object = meta.RawGetString("__newindex"); object == lua.LNil || t.RawGet(key) != lua.LNil {
			return t
		}
	}
	return nil
}

func (v *vm) checkWritable(t *lua.LTable) {
	if t == v.l.G.Global || t.Metatable == lua.LValue(v.frozen) {
		v.raise(v.text(where(v.state.currentFrame) + "Attempt to modify a readonly table"))
	}
}

// prepareSet comes before every change to a table. It also starts the table's parts
// small, where the library would make room for 32 entries.
func (v *vm) prepareSet(target *lua.LTable, key lua.LValue) {
	v.checkWritable(target)
	t := inside(target)
	if n, ok := key.(lua.LNumber); ok && n >= 1 && n <= maxArrayLength+1 && n == lua.LNumber(int(n)) {
		switch added := int(n) - len(t.array); {
		case n > maxArrayLength:
			if added == 1 {
				v.stop(ErrTooMuchMemory) // the array would go on where # and ipairs cannot see
			}
		case added > 0:
			v.grow(added * 2 * slotBytes)
			if t.array == nil {
				t.array = make([]lua.LValue, 0, 4)
			}
			return
		default:
			return
		}
	}
	if t.keys == nil {
		v.grow(mapsBytes)
	}
	v.grow(entryBytes)
	v.spend(3 + lengthOf(key)/(bytesPerStep/4))
	if t.strdict == nil {
		t.strdict = map[string]lua.LValue{}
	}
}

// set is rawset for builtins.
func (v *vm) set(t *lua.LTable, key, value lua.LValue) {
	before := v.used
	v.prepareSet(t, key)
	v.held += max(v.used-before, 0)
	v.l.RawSet(t, key, value)
}

// length is #t. It first drops the nils at the array's end, which the library would pass over every time.
func length(target *lua.LTable) int {
	t := inside(target)
	for len(t.array) > 0 && t.array[len(t.array)-1] == lua.LNil {
		t.array = t.array[:len(t.array)-1]
	}
	return len(t.array)
}

// prepareConcat also writes out the numbers, since the library would not print them as Lua does.
func (v *vm) prepareConcat(pair []lua.LValue) {
	if !lua.LVCanConvToString(pair[0]) || !lua.LVCanConvToString(pair[1]) {
		return
	}
	v.grow(stringBytes + lengthOf(pair[0]) + lengthOf(pair[1]))
	v.spend(6)
	for i, operand := range pair {
		if n, ok := operand.(lua.LNumber); ok {
			pair[i] = lua.LString(v.formatNumber(float64(n)))
		}
	}
}
