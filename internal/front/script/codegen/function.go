// Package codegen compiles Lua 5.1 for gopher-lua's VM, using that library's parser.
//
// It stands in for the library's own compiler, whose optimisations break ordinary
// programs: "a, b = b, a" does not swap, and "x = f() and y" can leave x unchanged.
// This one optimises nothing across instructions, and takes time linear in the source.
package codegen

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

// What the instruction format allows:
//
//	| opcode: 6 bits | A: 8 | C: 9 | B: 9 |    or    | opcode: 6 | A: 8 | Bx: 18 |
//
// An operand B or C with its top bit set names a constant rather than a register.
const (
	maxRegisters = 250
	maxUpvalues  = 60
	maxBC        = 1<<9 - 1
	maxBx        = 1<<18 - 1
	constantBit  = 1 << 8
	jumpBias     = maxBx >> 1
)

const (
	maxDepth = 1000
	// maxNameBytes bounds the keys that the VM hashes in instructions that nobody meters.
	maxNameBytes = 255
)

// Compile returns the main function of a chunk. Errors start with name and the line.
//
// fixed names globals, or their fields as in "a.b", that no script can change. The function
// takes their values as its arguments, and reads them from registers rather than from tables.
func Compile(source []byte, name string, fixed []string) (proto *lua.FunctionProto, err error) {
	chunk, err := parse.Parse(bytes.NewReader(source), name)
	if syntax := (*parse.Error)(nil); errors.As(err, &syntax) {
		if syntax.Pos.Line == parse.EOF {
			syntax.Pos.Line, syntax.Token = 1+bytes.Count(source, []byte("\n")), "<eof>"
		}
		return nil, fmt.Errorf("%s:%d: %s near '%.80s'", name, syntax.Pos.Line, syntax.Message, syntax.Token)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	c := &compiler{name: name, line: 1, visible: map[string]*local{}, localFunctions: findLocalFunctions(source)}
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
	name           string
	line, depth    int
	visible        map[string]*local
	localFunctions []bool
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
	proto     *lua.FunctionProto
	locals    []*local
	upvalues  []*local
	constants map[any]int
	free      int // the first register not in use
	loop      *loop
}

type loop struct {
	firstLocal int
	breaks     []int
}

func (c *compiler) function(parameters []string, variadic bool, body []ast.Stmt) *function {
	f := &function{compiler: c, constants: map[any]int{}}
	f.proto = &lua.FunctionProto{SourceName: c.name, LineDefined: c.line, NumUsedRegisters: 2}
	if variadic {
		f.proto.IsVarArg = lua.VarArgIsVarArg
	}
	f.reserve(len(parameters))
	f.declare(parameters...)
	for _, l := range f.locals {
		l.fixed = c.depth == 0
	}
	f.statements(body)
	f.emit(lua.OP_RETURN, 0, 1, 0)
	f.forget(0)
	f.proto.NumParameters, f.proto.NumUpvalues = uint8(len(parameters)), uint8(len(f.upvalues))

	// The VM reads names from an unexported copy of the constants.
	names := make([]string, len(f.proto.Constants))
	for i, constant := range f.proto.Constants {
		s, _ := constant.(lua.LString)
		names[i] = string(s)
	}
	*(*[]string)(reflect.ValueOf(f.proto).Elem().FieldByName("stringConstants").Addr().UnsafePointer()) = names
	return f
}

// reserve takes n registers and returns the first.
func (f *function) reserve(n int) int {
	if f.free += n; f.free > maxRegisters {
		panic(refusal("function or expression too complex"))
	}
	// One to spare, which the VM's tail call drops.
	f.proto.NumUsedRegisters = max(f.proto.NumUsedRegisters, uint8(f.free+1))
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
		if global, ok := e.Object.(*ast.IdentExpr); ok && f.variable(global.Value) == nil && isName(e.Key) {
			return f.visible[global.Value+"."+e.Key.(*ast.StringExpr).Value]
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
			f.emit(lua.OP_CLOSE, first, 0, 0)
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

func (f *function) constant(value lua.LValue) int {
	var key any = value
	if n, ok := value.(lua.LNumber); ok {
		key = math.Float64bits(float64(n)) // -0 is not 0
	}
	i, ok := f.constants[key]
	if !ok {
		i = len(f.proto.Constants)
		f.constants[key], f.proto.Constants = i, append(f.proto.Constants, value)
	}
	return i
}

func checkName(name string) lua.LString {
	if len(name) > maxNameBytes {
		panic(refusal("name is too long"))
	}
	return lua.LString(name)
}

func (f *function) word(w uint32) (pc int) {
	p := f.proto
	p.Code, p.DbgSourcePositions = append(p.Code, w), append(p.DbgSourcePositions, f.line)
	return len(p.Code) - 1
}

func (f *function) emit(op, a, b, c int) { f.word(uint32(op<<26 | a<<18 | c<<9 | b)) }

func (f *function) emitBx(op, a, bx int) (pc int) {
	if bx > maxBx {
		panic(refusal("function is too large"))
	}
	return f.word(uint32(op<<26 | a<<18 | bx))
}

func (f *function) here() int { return len(f.proto.Code) }

// jump emits a jump whose target patch will set.
func (f *function) jump() int { return f.emitBx(lua.OP_JMP, 0, 0) }

func (f *function) patch(target int, jumps ...int) {
	for _, pc := range jumps {
		offset := target - (pc + 1)
		if max(offset, -offset) > jumpBias {
			panic(refusal("control structure too long"))
		}
		f.proto.Code[pc] |= uint32(offset + jumpBias)
	}
}
