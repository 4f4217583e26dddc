package codegen

import (
	"errors"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

const (
	// fresh, as a destination, is the first free register.
	fresh = -1
	// all, as a count, is as many values as there are. An instruction gives counts plus one.
	all = -1
)

var arithmetic = map[string]int{"+": lua.OP_ADD, "-": lua.OP_SUB, "*": lua.OP_MUL, "/": lua.OP_DIV, "%": lua.OP_MOD, "^": lua.OP_POW}

// push puts e's value in a new register.
func (f *function) push(e ast.Expr) int { return f.evaluate(e, fresh) }

// register is push, but leaves a local where it is.
func (f *function) register(e ast.Expr) int {
	if l := f.source(e); l != nil && l.owner == f {
		return l.register
	}
	return f.push(e)
}

// operand is register, but may name a constant.
func (f *function) operand(e ast.Expr) int {
	if value := literal(e); value != nil {
		if i := f.constant(value); i < constantBit {
			return i | constantBit
		}
	}
	return f.register(e)
}

func literal(e ast.Expr) lua.LValue {
	switch e := e.(type) {
	case *ast.NilExpr:
		return lua.LNil
	case *ast.TrueExpr:
		return lua.LTrue
	case *ast.FalseExpr:
		return lua.LFalse
	case *ast.StringExpr:
		return lua.LString(e.Value)
	case *ast.NumberExpr:
		text := e.Value
		if strings.ContainsAny(text, "xX") {
			text += "p0"
		}
		n, err := strconv.ParseFloat(text, 64)
		if errors.Is(err, strconv.ErrSyntax) {
			panic(refusal("malformed number"))
		}
		return lua.LNumber(n)
	}
	return nil
}

// isName reports whether a key may use the VM's faster instructions for strings.
func isName(key ast.Expr) bool {
	s, ok := key.(*ast.StringExpr)
	return ok && len(s.Value) <= maxNameBytes
}

// evaluate puts e's one value in dest, and returns that register. dest may be a
// local that e reads, so only the last instruction writes to it.
func (f *function) evaluate(e ast.Expr, dest int) int {
	defer f.leave(f.enter(e))
	mark := f.free
	// result frees e's temporaries.
	result := func() int {
		if f.free = mark; dest == fresh {
			dest = f.reserve(1)
		}
		return dest
	}
	finish := func(op, b, c int) {
		if a := result(); op != lua.OP_MOVE || a != b {
			f.emit(op, a, b, c)
		}
	}
	if l := f.source(e); l != nil {
		if l.owner == f {
			finish(lua.OP_MOVE, l.register, 0)
		} else {
			finish(lua.OP_GETUPVAL, f.upvalue(l), 0)
		}
		return dest
	}
	switch e := e.(type) {
	case *ast.IdentExpr:
		f.emitBx(lua.OP_GETGLOBAL, result(), f.constant(checkName(e.Value)))
	case *ast.AttrGetExpr:
		op := lua.OP_GETTABLE
		if isName(e.Key) {
			op = lua.OP_GETTABLEKS
		}
		finish(op, f.register(e.Object), f.operand(e.Key))
	case *ast.ArithmeticOpExpr:
		finish(arithmetic[e.Operator], f.operand(e.Lhs), f.operand(e.Rhs))
	case *ast.UnaryMinusOpExpr:
		finish(lua.OP_UNM, f.operand(e.Expr), 0)
	case *ast.UnaryLenOpExpr:
		finish(lua.OP_LEN, f.register(e.Expr), 0)
	case *ast.UnaryNotOpExpr:
		finish(lua.OP_NOT, f.register(e.Expr), 0)
	case *ast.StringConcatOpExpr:
		// Two at a time. A longer run could join what a __concat returns before the sandbox saw its size.
		finish(lua.OP_CONCAT, f.push(e.Lhs), f.push(e.Rhs))
	case *ast.RelationalOpExpr:
		holds := f.jumpIf(e, true)
		finish(lua.OP_LOADBOOL, 0, 1) // false, and skip the next
		f.patch(f.here(), holds...)
		f.emit(lua.OP_LOADBOOL, dest, 1, 0)
	case *ast.LogicalOpExpr:
		decided := f.test(lua.OP_TEST, f.push(e.Lhs), 0, flag(e.Operator == "or"))
		f.free = mark
		f.push(e.Rhs)
		f.patch(f.here(), decided)
		finish(lua.OP_MOVE, mark, 0)
	case *ast.FuncCallExpr, *ast.Comma3Expr:
		f.pushMany(e, 1)
		finish(lua.OP_MOVE, mark, 0)
	case *ast.TableExpr:
		finish(lua.OP_MOVE, f.table(e.Fields), 0)
	case *ast.FunctionExpr:
		f.closure(e, result())
	default:
		f.emitBx(lua.OP_LOADK, result(), f.constant(literal(e)))
	}
	return dest
}

func flag(set bool) int {
	if set {
		return 1
	}
	return 0
}

// test emits an instruction that decides on the jump behind it, and returns that jump.
func (f *function) test(op, a, b, c int) int {
	f.emit(op, a, b, c)
	return f.jump()
}

// jumpIf returns jumps that are taken if e's truth is want.
func (f *function) jumpIf(e ast.Expr, want bool) (jumps []int) {
	defer f.leave(f.enter(e))
	mark := f.free
	switch e := e.(type) {
	case *ast.UnaryNotOpExpr:
		return f.jumpIf(e.Expr, !want)
	case *ast.LogicalOpExpr:
		if want == (e.Operator == "or") {
			return append(f.jumpIf(e.Lhs, want), f.jumpIf(e.Rhs, want)...)
		}
		decided := f.jumpIf(e.Lhs, !want)
		jumps = f.jumpIf(e.Rhs, want)
		f.patch(f.here(), decided...)
	case *ast.RelationalOpExpr:
		op, left, right := lua.OP_LE, f.operand(e.Lhs), f.operand(e.Rhs)
		switch e.Operator {
		case "==", "~=":
			op, want = lua.OP_EQ, want == (e.Operator == "==")
		case "<", ">":
			op = lua.OP_LT
		}
		if e.Operator[0] == '>' {
			left, right = right, left
		}
		jumps = []int{f.test(op, flag(want), left, right)}
	default:
		jumps = []int{f.test(lua.OP_TEST, f.register(e), 0, flag(want))}
	}
	f.free = mark
	return jumps
}

// isMany reports whether e gives any number of values.
func isMany(e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.FuncCallExpr:
		return !e.AdjustRet
	case *ast.Comma3Expr:
		return !e.AdjustRet
	}
	return false
}

// pushMany pushes count values of a call or of "...".
func (f *function) pushMany(e ast.Expr, count int) {
	if call, ok := e.(*ast.FuncCallExpr); ok {
		f.call(lua.OP_CALL, call, count)
		return
	}
	if f.proto.IsVarArg == 0 {
		panic(refusal("cannot use '...' outside a vararg function"))
	}
	f.emit(lua.OP_VARARG, f.reserve(max(count, 1)), count+1, 0)
}

// pushAll pushes every value of a list, and returns their number or all.
func (f *function) pushAll(list []ast.Expr) int {
	for i, e := range list {
		if i == len(list)-1 && isMany(e) {
			f.pushMany(e, all)
			return all
		}
		f.push(e)
	}
	return len(list)
}

// pushExactly cuts a list's values to count, or pads them with nil. It returns the first register.
func (f *function) pushExactly(list []ast.Expr, count int) int {
	first := f.free
	for i, e := range list {
		if i == len(list)-1 && i < count && isMany(e) {
			f.pushMany(e, count-i)
		} else {
			f.push(e)
		}
	}
	if missing := first + count - f.free; missing > 0 {
		f.emit(lua.OP_LOADNIL, f.reserve(missing), first+count-1, 0)
	}
	f.free = first + count
	return first
}

func (f *function) call(op int, e *ast.FuncCallExpr, results int) {
	defer f.leave(f.enter(e))
	first := f.free
	if e.Func != nil {
		f.push(e.Func)
	} else {
		receiver := f.register(e.Receiver)
		method := f.operand(&ast.StringExpr{Value: string(checkName(e.Method))})
		f.free = first
		f.emit(lua.OP_SELF, f.reserve(2), receiver, method)
	}
	args := f.pushAll(e.Args)
	if args != all {
		args = f.free - first - 1
	}
	f.emit(op, first, args+1, results+1)
	f.free = first
	f.reserve(max(results, 0))
}

func (f *function) table(fields []*ast.Field) (register int) {
	items := 0
	for _, field := range fields {
		items += flag(field.Key == nil)
	}
	register = f.reserve(1)
	f.emit(lua.OP_NEWTABLE, register, min(items, maxBC), min(len(fields)-items, maxBC))
	batch := 0
	flush := func(count int) {
		if batch++; batch <= maxBC {
			f.emit(lua.OP_SETLIST, register, count, batch)
		} else {
			f.emit(lua.OP_SETLIST, register, count, 0)
			f.word(uint32(batch))
		}
		f.free = register + 1
	}
	for i, field := range fields {
		switch mark := f.free; {
		case field.Key != nil:
			f.setField(register, field.Key, f.operand(field.Key), f.operand(field.Value))
			f.free = mark
		case i == len(fields)-1 && isMany(field.Value):
			f.pushMany(field.Value, all)
			flush(0)
		case f.push(field.Value)-register == lua.FieldsPerFlush:
			flush(lua.FieldsPerFlush)
		}
	}
	if pending := f.free - register - 1; pending > 0 {
		flush(pending)
	}
	return register
}

func (f *function) closure(e *ast.FunctionExpr, dest int) {
	child := f.function(e.ParList.Names, e.ParList.HasVargs, e.Stmts)
	f.emitBx(lua.OP_CLOSURE, dest, len(f.proto.FunctionPrototypes))
	f.proto.FunctionPrototypes = append(f.proto.FunctionPrototypes, child.proto)
	// These are not run. They tell the VM where each upvalue is.
	for _, l := range child.upvalues {
		if l.owner == f {
			f.emit(lua.OP_MOVE, 0, l.register, 0)
		} else {
			f.emit(lua.OP_GETUPVAL, 0, f.upvalue(l), 0)
		}
	}
}
