package script

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"

	lua "github.com/yuin/gopher-lua"

	"example.com/baton/internal/front/resp"
)

const (
	maxCallDepth  = 2000
	idleRegisters = 128
	maxRegisters  = 1 << 16
	// maxResults bounds what one function may push, as in Lua.
	maxResults = 8000
	// keptBytes is the largest buffer that an idle VM keeps.
	keptBytes = 64 << 10
)

func init() {
	// A table's array is as long as its highest index, up to this one.
	lua.MaxArrayIndex = maxArrayLength + 1
	// One instruction follows a chain of __index tables this far.
	lua.MaxTableGetLoop = 20
}

// vm is one Lua state. It runs one script at a time, and nothing that a script
// can change outlives the run, because every table that was there before is frozen.
type vm struct {
	context.Context // only so that the library calls Done before each instruction

	l      *lua.LState
	state  *state
	stack  callStack
	frozen *lua.LTable // the metatable of every frozen table but the globals
	null   *lua.LUserData

	main                  lua.LFunction
	redisCall, toNumberFn lua.LValue

	callArgs  [][]byte
	callReply resp.Writer

	run
}

// run is the state of one script's run.
type run struct {
	Request
	meter
	stopped  error
	inHost   bool
	builtin  string // the latest to start
	random   *rand.Rand
	serials  map[lua.LValue]int // stand for addresses, which would differ between runs
	lastNext struct{ table, key lua.LValue }
}

var vms = sync.Pool{New: func() any { return newVM() }}

func newVM() *vm {
	l := lua.NewState(lua.Options{
		SkipOpenLibs: true, CallStackSize: maxCallDepth,
		RegistrySize: idleRegisters, RegistryGrowStep: 1024, RegistryMaxSize: 4 * maxRegisters, // the hook stops a script first
	})
	v := &vm{Context: context.Background(), l: l, state: stateOf(l), stack: callStackOf(l)}
	l.SetContext(v)
	l.Panic = v.libraryError
	v.state.hasErrorFunc = true // or an error would detach the upvalues of frames that go on to catch it
	v.openLibraries()
	v.main.Env = l.G.Global
	v.redisCall, v.toNumberFn = fieldOf(l.GetGlobal("redis"), "call"), l.GetGlobal("tonumber")
	return v
}

// Run writes the script's reply to r.Out and returns nil, or writes nothing and
// returns the reason why the script was stopped.
func (s *Script) Run(r Request) error {
	v := vms.Get().(*vm)
	v.run = run{Request: r, meter: meter{later: r.Steps}}
	v.callReply.Proto = 2
	start := len(r.Out.Buf)
	if err := v.execute(s); err != nil {
		r.Out.Buf = r.Out.Buf[:start]
		return err // and the VM is dropped, since it was left in mid-instruction
	}
	v.reset()
	vms.Put(v)
	return nil
}

// reset lets go of all that the run left behind.
func (v *vm) reset() {
	v.l.SetTop(0)
	registers := v.state.reg.array
	if len(registers) > idleRegisters {
		v.state.reg.array = make([]lua.LValue, idleRegisters)
	}
	for i, value := range registers[:idleRegisters] {
		if value != nil { // few are, and clearing the rest would cost write barriers
			registers[i] = nil
		}
	}
	if cap(v.callReply.Buf) > keptBytes || cap(v.callArgs) > idleRegisters {
		v.callReply.Buf, v.callArgs = nil, nil
	}
	clear(v.callArgs[:cap(v.callArgs)])
	v.setInput(lua.LFalse, lua.LFalse)
	v.run, v.main.Proto = run{}, nil
}

func (v *vm) setInput(keys, args lua.LValue) {
	globals := inside(v.l.G.Global).strdict
	globals["KEYS"], globals["ARGV"] = keys, args
}

func (v *vm) execute(s *Script) (err error) {
	defer func() {
		if err = v.stopped; err != nil {
			_ = recover()
		}
	}()
	keys, args := v.listOf(v.Keys), v.listOf(v.Args)
	v.setInput(keys, args)
	v.held, v.main.Proto = 0, s.proto
	v.push(&v.main, keys, args, v.redisCall, v.toNumberFn)
	if failure := v.protect(len(fixedNames), 1); failure != nil {
		v.writeFailure(failure, s.SHA1)
	} else {
		v.writeValue(v.l.Get(-1), 0)
	}
	return nil
}

func (v *vm) listOf(items [][]byte) *lua.LTable {
	size := 0
	for _, item := range items {
		size += len(item)
	}
	v.allocate(size + len(items)*stringBytes)
	t, text := v.newTable(len(items)), make([]byte, 0, size)
	for _, item := range items {
		text = append(text, item...)
		t.Append(lua.LString(stringOf(text[len(text)-len(item):])))
	}
	return t
}

// stop ends the run. No script can catch it.
func (v *vm) stop(reason error) {
	v.stopped = reason
	panic(reason)
}

// failure is a Lua error on its way up.
type failure struct {
	value lua.LValue
	line  int
}

func (v *vm) raise(value lua.LValue) {
	f := v.state.currentFrame
	for f != nil && f.Fn.IsG {
		f = f.Parent
	}
	panic(&failure{value, lineOf(f)})
}

func lineOf(f *frame) int {
	if f == nil || f.Fn.IsG {
		return 0
	}
	return f.Fn.Proto.DbgSourcePositions[max(f.Pc-1, 0)]
}

// where is the prefix of an error that blames the frame f.
func where(f *frame) string {
	if line := lineOf(f); line > 0 {
		return chunkName + ":" + strconv.Itoa(line) + ": "
	}
	return ""
}

// failf raises an error that blames the running Lua function.
func (v *vm) failf(format string, args ...any) {
	f := v.state.currentFrame
	if f.Fn.IsG {
		f = f.Parent
	}
	v.raise(v.text(where(f) + fmt.Sprintf(format, args...)))
}

// libraryError takes the errors that the library raises.
func (v *vm) libraryError(l *lua.LState) {
	message := l.Get(-1).String()
	if strings.HasSuffix(message, " stack overflow") {
		v.stop(ErrTooMuchMemory)
	}
	v.raise(v.text(message))
}

// protect calls the function below the top nargs values, and catches its error. The
// library's PCall would also catch a stop, and builds a traceback of unbounded size.
func (v *vm) protect(nargs, results int) (caught *failure) {
	const stepsPerCatch = 100
	s := v.state
	depth, caller, base, held := v.stack.Sp(), s.currentFrame, s.reg.top-nargs-1, v.held
	defer func() {
		if v.stopped != nil || v.inHost {
			return // a panic in the host is a broken invariant, and none of the script's business
		}
		switch r := recover().(type) {
		case nil:
			return
		case *failure:
			caught = r
		default:
			caught = &failure{value: lua.LString(fmt.Sprint("fault in the Lua interpreter: ", r))}
		}
		s.closeUpvalues(base)
		v.stack.SetSp(depth)
		clear(s.reg.array[base:max(base, s.reg.top)])
		s.currentFrame, s.reg.top, v.held = caller, base, held
		v.steps -= stepsPerCatch
	}()
	v.l.Call(nargs, results)
	return nil
}

// call calls a function from a builtin, and returns its first result.
func (v *vm) call(fn lua.LValue, args ...lua.LValue) lua.LValue {
	v.spend(stepsPerBuiltin)
	v.push(fn)
	v.push(args...)
	v.l.Call(len(args), 1)
	result := v.l.Get(-1)
	v.l.Pop(1)
	return result
}
