package codegen

import (
	"slices"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

func (f *function) statements(list []ast.Stmt) {
	for _, s := range list {
		f.statement(s)
		f.free = len(f.locals)
	}
}

// block compiles statements in a new scope, which starts with the names.
func (f *function) block(list []ast.Stmt, names ...string) {
	first := len(f.locals)
	f.reserve(len(names))
	f.declare(names...)
	f.statements(list)
	f.detach(first)
	f.forget(first)
}

func (f *function) statement(s ast.Stmt) {
	defer f.leave(f.enter(s))
	switch s := s.(type) {
	case *ast.LocalAssignStmt:
		f.localAssign(s)
	case *ast.AssignStmt:
		f.assign(s.Lhs, s.Rhs)
	case *ast.FuncDefStmt:
		target := s.Name.Func
		if target == nil {
			target = &ast.AttrGetExpr{Object: s.Name.Receiver, Key: &ast.StringExpr{Value: s.Name.Method}}
			s.Func.ParList.Names = slices.Insert(s.Func.ParList.Names, 0, "self")
		}
		f.assign([]ast.Expr{target}, []ast.Expr{s.Func})
	case *ast.FuncCallStmt:
		call, ok := s.Expr.(*ast.FuncCallExpr)
		if !ok {
			panic(refusal("syntax error"))
		}
		f.call(Call, call, 0)
	case *ast.DoBlockStmt:
		f.block(s.Stmts)
	case *ast.IfStmt:
		skip := f.jumpIf(s.Condition, false)
		if f.block(s.Then); len(s.Else) > 0 {
			end := f.jump()
			f.patch(f.here(), skip...)
			f.block(s.Else)
			skip = []int{end}
		}
		f.patch(f.here(), skip...)
	case *ast.WhileStmt, *ast.RepeatStmt, *ast.NumberForStmt, *ast.GenericForStmt:
		f.loopStatement(s)
	case *ast.BreakStmt:
		if f.loop == nil {
			panic(refusal("no loop to break"))
		}
		f.detach(f.loop.firstLocal)
		f.loop.breaks = append(f.loop.breaks, f.jump())
	case *ast.ReturnStmt:
		f.returnStatement(s.Exprs)
	default:
		panic(refusal("Lua 5.1 has no labels"))
	}
}

func (f *function) localAssign(s *ast.LocalAssignStmt) {
	recursive := f.localFunctions[0]
	if f.localFunctions = f.localFunctions[1:]; recursive {
		register := f.reserve(1)
		f.declare(s.Names...)
		f.evaluate(s.Exprs[0], register)
		return
	}
	f.pushExactly(s.Exprs, len(s.Names))
	f.declare(s.Names...)
}

// assign works out every table, key and value before it changes anything, and then goes from right to left.
// As in Lua, a table or key that is a local is read last, unless the statement would have changed it by then.
func (f *function) assign(targets, values []ast.Expr) {
	if len(targets) == 1 && len(values) == 1 {
		switch target := targets[0].(type) {
		case *ast.AttrGetExpr:
			table := f.register(target.Object)
			f.emit(SetField, table, f.operand(target.Key), f.operand(values[0]))
			return
		case *ast.IdentExpr:
			if l := f.variable(target.Value); l != nil && l.owner == f {
				f.evaluate(values[0], l.register)
				return
			}
		}
	}
	places := make([]int, 2*len(targets)) // the table and the key of each field
	users := map[int][]int{}              // of a register, by their index in places
	for i, target := range targets {
		switch target := target.(type) {
		case *ast.AttrGetExpr:
			for j, place := range []int{f.register(target.Object), f.operand(target.Key)} {
				places[2*i+j], users[place] = place, append(users[place], 2*i+j)
			}
		case *ast.IdentExpr:
			if l := f.variable(target.Value); l != nil && l.owner == f && users[l.register] != nil {
				old := f.push(target)
				for _, j := range users[l.register] {
					places[j] = old
				}
				delete(users, l.register)
			}
		}
	}
	first := f.pushExactly(values, len(targets))
	for i, target := range slices.Backward(targets) {
		switch target := target.(type) {
		case *ast.AttrGetExpr:
			f.emit(SetField, places[2*i], places[2*i+1], first+i)
		case *ast.IdentExpr:
			switch l := f.variable(target.Value); {
			case l == nil:
				f.emit(SetGlobal, first+i, f.constant(lua.LString(target.Value)), 0)
			case l.owner == f:
				f.emit(Move, l.register, first+i, 0)
			default:
				f.emit(SetUpvalue, first+i, f.upvalue(l), 0)
			}
		}
	}
}

func (f *function) returnStatement(values []ast.Expr) {
	first := f.free
	if len(values) == 1 {
		if call, ok := values[0].(*ast.FuncCallExpr); ok && !call.AdjustRet {
			f.call(TailCall, call, All)
			f.emit(Return, first, All, 0)
			return
		}
	}
	f.emit(Return, first, f.pushAll(values), 0)
}

// hidden names the three registers that a for loop keeps for itself.
var hidden = []string{"(for)", "(for)", "(for)"}

func (f *function) loopStatement(s ast.Stmt) {
	outer, first, start := f.loop, len(f.locals), f.here()
	f.loop = &loop{firstLocal: first}
	switch s := s.(type) {
	case *ast.WhileStmt:
		f.loop.breaks = f.jumpIf(s.Condition, false)
		f.block(s.Stmts)
		f.patch(start, f.jump())
	case *ast.RepeatStmt: // the condition sees the body's locals
		f.statements(s.Stmts)
		done := f.jumpIf(s.Condition, true)
		f.detach(first)
		f.patch(start, f.jump())
		f.patch(f.here(), done...)
		f.detach(first)
	case *ast.NumberForStmt:
		if s.Step == nil {
			s.Step = &ast.NumberExpr{Value: "1"}
		}
		f.pushExactly([]ast.Expr{s.Init, s.Limit, s.Step}, len(hidden))
		f.declare(hidden...)
		enter := f.emit(ForPrepare, first, 0, 0)
		f.block(s.Stmts, s.Name)
		f.patch(f.here(), enter)
		f.emit(ForNumber, first, enter+1, 0)
	case *ast.GenericForStmt:
		f.pushExactly(s.Exprs, len(hidden))
		f.declare(hidden...)
		enter := f.jump()
		f.block(s.Stmts, s.Names...)
		f.patch(f.here(), enter)
		f.emit(ForEach, first, enter+1, len(s.Names))
	}
	f.patch(f.here(), f.loop.breaks...)
	f.forget(first)
	f.loop = outer
}
