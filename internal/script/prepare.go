package script

import (
	"reflect"
	"strconv"
	"strings"

	"github.com/yuin/gopher-lua/ast"
)

// The compiler takes time in the square of a tree's depth, and searches a list for each
// constant. These bounds keep the worst script to a fraction of a second.
const (
	maxDepth          = 400
	maxConstantSearch = 50_000_000
)

// prepare rewrites what the library would compile wrongly. It reports whether the script is within bounds.
func prepare(chunk []ast.Stmt) bool {
	w := walker{distinct: map[string]bool{}}
	return w.walk(reflect.ValueOf(chunk), 0) && w.constants*len(w.distinct) <= maxConstantSearch
}

// walker counts a tree's names and literals as it goes.
type walker struct {
	constants int
	distinct  map[string]bool
}

func (w *walker) walk(v reflect.Value, depth int) bool {
	switch v.Kind() {
	case reflect.String:
		w.constants++
		w.distinct[v.String()] = true
	case reflect.Interface:
		if depth == maxDepth || !w.walk(v.Elem(), depth+1) {
			return false
		}
		if node := correct(v.Interface()); node != nil {
			v.Set(reflect.ValueOf(node))
		}
	case reflect.Pointer:
		return w.walk(v.Elem(), depth)
	case reflect.Slice:
		for i := range v.Len() {
			if !w.walk(v.Index(i), depth) {
				return false
			}
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if !w.walk(v.Field(i), depth) {
				return false
			}
		}
	}
	return true
}

// correct returns what to compile in place of node, or nil.
func correct(node any) any {
	switch node := node.(type) {
	case *ast.NumberExpr:
		if !strings.ContainsAny(node.Value, ".eExX") {
			node.Value += ".0" // or 010 would be 8
		}
	case *ast.AssignStmt:
		if len(node.Lhs) > 1 || len(node.Rhs) > 1 {
			return throughTemporaries(node)
		}
	}
	return nil
}

// throughTemporaries rewrites a multiple assignment, since the library assigns to a
// local before it has worked out the other values: "a, b = b, a" would not swap.
//
//	a, t[k] = x, y    becomes    do local T, K = t, k; local A, B = x, y; T[K] = B; a = A end
func throughTemporaries(assign *ast.AssignStmt) ast.Stmt {
	places, values := at(assign, &ast.LocalAssignStmt{}), at(assign, &ast.LocalAssignStmt{Exprs: assign.Rhs})
	declare := func(in *ast.LocalAssignStmt) ast.Expr {
		name := "(temporary " + strconv.Itoa(len(places.Names)+len(values.Names)) + ")"
		in.Names = append(in.Names, name)
		return at(assign, &ast.IdentExpr{Value: name})
	}
	stores := make([]ast.Stmt, len(assign.Lhs))
	for i, target := range assign.Lhs {
		if field, ok := target.(*ast.AttrGetExpr); ok {
			places.Exprs = append(places.Exprs, field.Object, field.Key)
			field.Object, field.Key = declare(places), declare(places)
		}
		stores[len(stores)-1-i] = at(assign, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{declare(values)}})
	}
	block := at(assign, &ast.DoBlockStmt{})
	if len(places.Names) > 0 {
		block.Stmts = append(block.Stmts, places)
	}
	block.Stmts = append(append(block.Stmts, values), stores...)
	return block
}

// at gives node the position of another.
func at[Node ast.PositionHolder](from ast.PositionHolder, node Node) Node {
	node.SetLine(from.Line())
	node.SetLastLine(from.LastLine())
	return node
}
