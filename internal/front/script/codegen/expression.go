package codegen

import (
	"errors"
	"math/bits"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

const (
	// fresh, as a destination, is the first free register.
	fresh = -1
	// itemsPerBatch is how many items of a table's constructor wait in registers.
	itemsPerBatch = 50
)

var arithmetic = map[string]Op{"+": Add, "-": Subtract, "*": Multiply, "/": Divide, "%": Modulo, "^": Power}

// push puts e's value in a new register.
func (f *function) push(e ast.Expr) int { return f.evaluate(e, fresh) }

// register is push, but leaves a local where it is.
func (f *function) register(e ast.Expr) int {
	if l := f.source(e); l != nil && l.owner == f {
		return l.register
	}
	if e, ok := e.(*ast.LogicalOpExpr); ok && !f.foresee(e).exits() {
		either := f.jumpIf(e.Lhs, true) // only for its calls
		f.patch(f.here(), either...)
		return f.register(e.Rhs)
	}
	return f.push(e)
}

// operand is register, but may name a constant.
func (f *function) operand(e ast.Expr) int {
	if value := literal(e); value != nil {
		return f.constant(value)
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
	finish := func(op Op, b, c int) {
		if a := result(); op != Move || a != b {
			f.emit(op, a, b, c)
		}
	}
	if l := f.source(e); l != nil {
		if l.owner == f {
			finish(Move, l.register, 0)
		} else {
			finish(GetUpvalue, f.upvalue(l), 0)
		}
		return dest
	}
	switch e := e.(type) {
	case *ast.IdentExpr:
		finish(GetGlobal, f.constant(lua.LString(e.Value)), 0)
	case *ast.AttrGetExpr:
		finish(GetField, f.register(e.Object), f.operand(e.Key))
	case *ast.ArithmeticOpExpr:
		finish(arithmetic[e.Operator], f.operand(e.Lhs), f.operand(e.Rhs))
	case *ast.UnaryMinusOpExpr:
		finish(Negate, f.operand(e.Expr), 0)
	case *ast.UnaryLenOpExpr:
		finish(Length, f.register(e.Expr), 0)
	case *ast.UnaryNotOpExpr:
		finish(Not, f.register(e.Expr), 0)
	case *ast.StringConcatOpExpr:
		finish(Concat, f.leftOfConcat(e), f.operand(e.Rhs))
	case *ast.RelationalOpExpr:
		holds := f.jumpIf(e, true)
		finish(LoadFalse, 0, 0)
		f.patch(f.here(), holds...)
		f.emit(Move, dest, f.constant(lua.LTrue), 0)
	case *ast.LogicalOpExpr:
		decided := f.test(Test, e.Operator == "or", f.push(e.Lhs), 0)
		f.free = mark
		f.push(e.Rhs)
		f.patch(f.here(), decided)
		finish(Move, mark, 0)
	case *ast.FuncCallExpr, *ast.Comma3Expr:
		f.pushMany(e, 1)
		finish(Move, mark, 0)
	case *ast.TableExpr:
		finish(Move, f.table(e.Fields), 0)
	case *ast.FunctionExpr:
		f.closure(e, result())
	default:
		finish(Move, f.constant(literal(e)), 0)
	}
	return dest
}

// leftOfConcat copies a local that the right side might change. Lua does so here, though not for arithmetic.
func (f *function) leftOfConcat(e *ast.StringConcatOpExpr) int {
	if literal(e.Lhs) == nil && f.source(e.Rhs) == nil && literal(e.Rhs) == nil {
		return f.push(e.Lhs)
	}
	return f.operand(e.Lhs)
}

func flag(set bool) int {
	if set {
		return 1
	}
	return 0
}

// test emits an instruction that decides on the jump behind it, and returns that jump.
func (f *function) test(op Op, want bool, b, c int) int {
	f.emit(op, flag(want), b, c)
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
		op, left, right := LessOrEqual, f.operand(e.Lhs), f.operand(e.Rhs)
		switch e.Operator {
		case "==", "~=":
			op, want = Equal, want == (e.Operator == "==")
		case "<", ">":
			op = Less
		}
		if e.Operator[0] == '>' {
			left, right = right, left
		}
		jumps = []int{f.test(op, want, left, right)}
	default:
		jumps = []int{f.test(Test, want, f.operand(e), 0)}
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
		f.call(Call, call, count)
		return
	}
	if !f.proto.Variadic {
		panic(refusal("cannot use '...' outside a vararg function"))
	}
	f.usesDots = true
	f.emit(Vararg, f.reserve(max(count, 1)), count, 0)
}

// pushAll pushes every value of a list, and returns their number or All.
func (f *function) pushAll(list []ast.Expr) int {
	for i, e := range list {
		if i == len(list)-1 && isMany(e) {
			f.pushMany(e, All)
			return All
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
		f.emit(LoadNil, f.reserve(missing), first+count-1, 0)
	}
	f.free = first + count
	return first
}

func (f *function) call(op Op, e *ast.FuncCallExpr, results int) {
	defer f.leave(f.enter(e))
	first := f.free
	if e.Func != nil {
		f.push(e.Func)
	} else {
		receiver := f.register(e.Receiver)
		method := f.constant(lua.LString(e.Method))
		f.free = first
		f.emit(GetMethod, f.reserve(2), receiver, method)
	}
	args := f.pushAll(e.Args)
	if args != All {
		args = f.free - first - 1
	}
	f.emit(op, first, args, results)
	f.free = first
	f.reserve(max(results, 0))
}

func (f *function) table(fields []*ast.Field) (register int) {
	register = f.reserve(1)
	create := f.emit(NewTable, register, 0, 0)
	stored, others := 0, 0
	flush := func(count int) {
		f.emit(SetItems, register, count, stored)
		stored, f.free = stored+f.free-register-1, register+1
	}
	for i, field := range fields {
		switch mark := f.free; {
		case field.Key != nil:
			f.emit(SetField, register, f.operand(field.Key), f.operand(field.Value))
			others, f.free = others+1, mark
		case i == len(fields)-1 && isMany(field.Value):
			f.pushMany(field.Value, All)
			f.free = mark
			flush(All)
		case f.push(field.Value)-register == itemsPerBatch:
			flush(itemsPerBatch)
		}
	}
	if pending := f.free - register - 1; pending > 0 {
		flush(pending)
	}
	f.proto.Code[create].B, f.proto.Code[create].C = int32(roomForItems(stored)), int32(others)
	return register
}

// roomForItems rounds up to four significant bits, as Lua does. That decides the length of a list with nils.
func roomForItems(n int) int {
	shift := max(bits.Len(uint(n))-4, 0)
	return (n + 1<<shift - 1) >> shift << shift
}

func (f *function) closure(e *ast.FunctionExpr, dest int) {
	child := f.function(e.ParList.Names, e.ParList.HasVargs, e.Stmts)
	for _, l := range child.upvalues {
		place := Upvalue{InRegister: true, Index: l.register}
		if l.owner != f {
			place = Upvalue{Index: f.upvalue(l)}
		}
		child.proto.Upvalues = append(child.proto.Upvalues, place)
	}
	f.emit(Closure, dest, len(f.proto.Functions), 0)
	f.proto.Functions = append(f.proto.Functions, child.proto)
}
