// Package codegen compiles Lua 5.1 for package script's interpreter, using gopher-lua's parser.
// It optimises nothing across instructions, and takes time linear in the source.
package codegen

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

// These limits are Lua's, but for maxDepth, which is higher.
const (
	maxRegisters = 250
	maxUpvalues  = 60
	maxDepth     = 1000
)

// Compile returns the main function of a chunk. Errors start with name and the line.
//
// fixed names globals, or their fields as in "a.b", that no script can change. The function
// takes their values as its arguments, and reads them from registers rather than from tables.
func Compile(source []byte, name string, fixed []string) (proto *Proto, err error) {
	c := &compiler{line: 1, visible: map[string]*local{}, foreseen: map[ast.Expr]foresight{}}
	source = c.hideGoto(source)
	chunk, err := parse.Parse(bytes.NewReader(source), name)
	if syntax := (*parse.Error)(nil); errors.As(err, &syntax) {
		if syntax.Pos.Line == parse.EOF {
			syntax.Pos.Line, syntax.Token = 1+bytes.Count(source, []byte("\n")), "<eof>"
		}
		return nil, fmt.Errorf("%s:%d: %s near '%.80s'", name, syntax.Pos.Line, syntax.Message, c.restoreGoto(syntax.Token))
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	c.localFunctions = findLocalFunctions(source)
	defer func() {
		switch r := recover().(type) {
		case nil:
		case refusal:
			err = fmt.Errorf("%s:%d: %s", name, c.line, r)
		default:
			panic(r)
		}
	}()
	return c.function(fixed, true, chunk).proto, nil
}

// hideGoto lets "goto" be a name, as it is in Lua 5.1, though the parser reserves it. It spells those four
// letters another way wherever they stand, and restoreGoto changes them back in names and strings.
// The other spelling ends in the source's own digest, so the source cannot hold it.
func (c *compiler) hideGoto(source []byte) []byte {
	if !bytes.Contains(source, []byte("goto")) {
		return source
	}
	c.gotoAlias = fmt.Sprintf("goto%.8x", sha256.Sum256(source))
	return bytes.ReplaceAll(source, []byte("goto"), []byte(c.gotoAlias))
}

func (c *compiler) restoreGoto(text string) string {
	if c.gotoAlias == "" {
		return text
	}
	return strings.ReplaceAll(text, c.gotoAlias, "goto")
}

// findLocalFunctions says of each "local" in turn whether "function" follows. The syntax tree
// does not tell "local function f", in which f is in scope, from "local f = function".
func findLocalFunctions(source []byte) (isFunction []bool) {
	scanner, lexer := parse.NewScanner(bytes.NewReader(source), ""), &parse.Lexer{}
	for {
		token, err := scanner.Scan(lexer)
		if err != nil || token.Type < 0 {
			return isFunction
		}
		if lexer.PrevTokenType == parse.TLocal {
			isFunction = append(isFunction, token.Type == parse.TFunction)
		}
		lexer.PrevTokenType = token.Type
	}
}

type refusal string

type compiler struct {
	gotoAlias      string
	line, depth    int
	visible        map[string]*local
	localFunctions []bool
	foreseen       map[ast.Expr]foresight
}

// enter notes that node is being compiled, until the caller passes the result to leave.
func (c *compiler) enter(node ast.PositionHolder) (outerLine int) {
	if c.depth++; c.depth > maxDepth {
		panic(refusal("chunk has too many syntax levels"))
	}
	if outerLine = c.line; node.Line() > 0 {
		c.line = node.Line()
	}
	return outerLine
}

func (c *compiler) leave(outerLine int) { c.line, c.depth = outerLine, c.depth-1 }

type local struct {
	name     string
	owner    *function
	register int
	captured bool
	fixed    bool
	shadowed *local
}

// function is one function being compiled. Its registers are a stack: locals
// at the bottom, then the temporaries of the current statement.
type function struct {
	*compiler
	proto     *Proto
	locals    []*local
	upvalues  []*local
	constants map[any]int
	free      int // the first register not in use
	loop      *loop
	usesDots  bool
}

type loop struct {
	firstLocal int
	breaks     []int
}

func (c *compiler) function(parameters []string, variadic bool, body []ast.Stmt) *function {
	f := &function{compiler: c, constants: map[any]int{}}
	f.proto = &Proto{Parameters: len(parameters), Variadic: variadic}
	f.reserve(len(parameters))
	f.declare(parameters...)
	for _, l := range f.locals {
		l.fixed = c.depth == 0
	}
	// As in Lua 5.1, "..." also declares arg, which has the values only if the body does not take them from "...".
	hasArg := variadic && c.depth > 0
	if hasArg {
		f.emit(LoadNil, f.reserve(1), len(parameters), 0)
		f.declare("arg")
	}
	if f.statements(body); hasArg && !f.usesDots {
		f.proto.Code[0].Op = PackVararg
	}
	f.emit(Return, 0, 0, 0)
	f.forget(0)
	return f
}

// reserve takes n registers and returns the first.
func (f *function) reserve(n int) int {
	if f.free += n; f.free > maxRegisters {
		panic(refusal("function or expression too complex"))
	}
	f.proto.Registers = max(f.proto.Registers, f.free)
	return f.free - n
}

// declare names the registers above the locals, which are already reserved.
func (f *function) declare(names ...string) {
	for _, name := range names {
		l := &local{name: name, owner: f, register: len(f.locals), shadowed: f.visible[name]}
		f.locals, f.visible[name] = append(f.locals, l), l
	}
}

// variable returns the local that an assignment to name changes, or nil for a global.
func (f *function) variable(name string) *local {
	if l := f.visible[name]; l != nil && !l.fixed {
		return l
	}
	return nil
}

// source returns the local that holds e's value, or nil.
func (f *function) source(e ast.Expr) *local {
	switch e := e.(type) {
	case *ast.IdentExpr:
		return f.visible[e.Value]
	case *ast.AttrGetExpr:
		global, isName := e.Object.(*ast.IdentExpr)
		if field, isText := e.Key.(*ast.StringExpr); isName && isText && f.variable(global.Value) == nil {
			return f.visible[global.Value+"."+field.Value]
		}
	}
	return nil
}

// forget ends the scope of the locals from first on.
func (f *function) forget(first int) {
	for i := len(f.locals) - 1; i >= first; i-- {
		f.visible[f.locals[i].name] = f.locals[i].shadowed
	}
	f.locals, f.free = f.locals[:first], first
}

// detach gives closures their own copies of the locals from first on.
func (f *function) detach(first int) {
	for _, l := range f.locals[first:] {
		if l.captured {
			f.emit(Close, first, 0, 0)
			return
		}
	}
}

// upvalue returns the index by which f knows an enclosing function's local.
func (f *function) upvalue(l *local) int {
	for i, known := range f.upvalues {
		if known == l {
			return i
		}
	}
	if len(f.upvalues) == maxUpvalues {
		panic(refusal("function has more than 60 upvalues"))
	}
	l.captured, f.upvalues = true, append(f.upvalues, l)
	return len(f.upvalues) - 1
}

// constant returns the operand that names a value.
func (f *function) constant(value lua.LValue) int {
	var key any = value
	switch v := value.(type) {
	case lua.LNumber:
		key = math.Float64bits(float64(v)) // -0 is not 0
	case lua.LString:
		value = lua.LString(f.restoreGoto(string(v)))
	}
	i, ok := f.constants[key]
	if !ok {
		i = len(f.proto.Constants)
		f.constants[key], f.proto.Constants = i, append(f.proto.Constants, value)
	}
	return ^i
}

func (f *function) emit(op Op, a, b, c int) (pc int) {
	p := f.proto
	p.Code, p.Lines = append(p.Code, Instruction{op, uint8(a), int32(b), int32(c)}), append(p.Lines, int32(f.line))
	return len(p.Code) - 1
}

func (f *function) here() int { return len(f.proto.Code) }

// jump emits a jump whose target patch will set.
func (f *function) jump() int { return f.emit(Jump, 0, 0, 0) }

func (f *function) patch(target int, jumps ...int) {
	for _, pc := range jumps {
		f.proto.Code[pc].B = int32(target)
	}
}
