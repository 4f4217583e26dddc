package codegen

import (
	"math"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// foresight is what Lua 5.1's own compiler knows of an expression. A script can tell: Lua compiles (1 and a) to a itself,
// which is then read after the operands to its right have run, but (b and a) to a copy.
type foresight struct {
	value                 lua.LValue // of its last part, or nil if that is no constant
	exitsTrue, exitsFalse bool       // an "or" or an "and" may give its result before that part
}

func (s foresight) exits() bool { return s.exitsTrue || s.exitsFalse }

func (s foresight) numeral() (float64, bool) {
	n, ok := s.value.(lua.LNumber)
	return float64(n), ok && !s.exits()
}

func (c *compiler) foresee(e ast.Expr) (s foresight) {
	if known, ok := c.foreseen[e]; ok {
		return known
	}
	defer c.leave(c.enter(e))
	switch e := e.(type) {
	case *ast.LogicalOpExpr:
		left := c.foresee(e.Lhs)
		if s = c.foresee(e.Rhs); e.Operator == "and" {
			s.exitsFalse = s.exitsFalse || left.exitsFalse || left.value == nil || lua.LVIsFalse(left.value)
		} else {
			s.exitsTrue = s.exitsTrue || left.exitsTrue || left.value == nil || lua.LVAsBool(left.value)
		}
	case *ast.UnaryNotOpExpr:
		inner := c.foresee(e.Expr)
		if s.exitsTrue, s.exitsFalse = inner.exitsFalse, inner.exitsTrue; inner.value != nil {
			s.value = lua.LBool(lua.LVIsFalse(inner.value))
		}
	case *ast.UnaryMinusOpExpr:
		if n, ok := c.foresee(e.Expr).numeral(); ok {
			s.value = lua.LNumber(-n)
		}
	case *ast.ArithmeticOpExpr:
		if x, ok := c.foresee(e.Lhs).numeral(); ok {
			if y, ok := c.foresee(e.Rhs).numeral(); ok {
				s.value = fold(arithmetic[e.Operator], x, y)
			}
		}
	default:
		return foresight{value: literal(e)}
	}
	c.foreseen[e] = s
	return s
}

// fold returns nil for the arithmetic that Lua leaves until the script runs. No script gets its result.
func fold(op Op, x, y float64) lua.LValue {
	n := math.NaN()
	switch {
	case op == Add:
		n = x + y
	case op == Subtract:
		n = x - y
	case op == Multiply:
		n = x * y
	case op == Power:
		n = math.Pow(x, y)
	case op == Divide && y != 0:
		n = x / y
	case op == Modulo && y != 0:
		n = x - math.Floor(x/y)*y
	}
	if math.IsNaN(n) {
		return nil
	}
	return lua.LNumber(n)
}
