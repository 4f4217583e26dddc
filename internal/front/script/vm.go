package script

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	lua "github.com/yuin/gopher-lua"

	"example.com/baton/internal/front/resp"
)

// The most that an idle VM keeps.
const (
	idleStack = 128
	keptBytes = 64 << 10
)

// vm is one Lua state. It runs one script at a time, and nothing that a script
// can change outlives the run, because every table that was there before is frozen.
type vm struct {
	globals, stringMeta   *table
	main                  function
	redisCall, toNumberFn lua.LValue

	stack  []lua.LValue
	top    int
	open   []*upvalue // those still on the stack, in its order
	frames [maxCallDepth]frame
	depth  int

	input     [2]inputList // KEYS and ARGV
	callArgs  [][]byte
	callReply resp.Writer

	run
}

// inputList is a table with room for a few items, which spares most runs its allocation.
type inputList struct {
	table
	room [8]lua.LValue
}

// run is the state of one script's run.
type run struct {
	Request
	meter
	stopped error
	inHost  bool
	random  *rand.Rand
	json    *jsonSettings
	serials map[lua.LValue]int // stand for addresses, which would differ between runs
}

var vms = sync.Pool{New: func() any { return newVM() }}

func newVM() *vm {
	v := &vm{stack: make([]lua.LValue, idleStack)}
	v.steps = math.MaxInt
	v.openLibraries()
	v.redisCall, v.toNumberFn = fieldOf(v.globals.field("redis"), "call"), v.globals.field("tonumber")
	return v
}

// Run writes the script's reply to r.Out and returns nil, or writes nothing and
// returns the reason why the script was stopped.
func (s *Script) Run(r Request) error {
	v := vms.Get().(*vm)
	v.run = run{Request: r, meter: meter{later: r.Steps}, json: &defaultJSON}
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
	if len(v.stack) > idleStack {
		v.stack, v.open = make([]lua.LValue, idleStack), nil
	}
	clear(v.stack)
	if cap(v.callReply.Buf) > keptBytes || cap(v.callArgs) > idleStack {
		v.callReply.Buf, v.callArgs = nil, nil
	}
	clear(v.callArgs[:cap(v.callArgs)])
	v.setInput(lua.LFalse, lua.LFalse)
	clear(v.input[:])
	v.run, v.top, v.main.proto = run{}, 0, nil
}

func (v *vm) setInput(keys, args lua.LValue) {
	g := v.globals
	g.fields[g.findName("KEYS")].value, g.fields[g.findName("ARGV")].value = keys, args
}

func (v *vm) execute(s *Script) (err error) {
	defer func() {
		if err = v.stopped; err != nil {
			_ = recover()
		}
	}()
	keys, args := v.fill(&v.input[0], v.Keys), v.fill(&v.input[1], v.Args)
	v.setInput(keys, args)
	v.held, v.main.proto = 0, s.proto
	v.push(&v.main, keys, args, v.redisCall, v.toNumberFn)
	if failure := v.protect(len(fixedNames), 1); failure != nil {
		v.writeFailure(failure, s.SHA1)
	} else {
		v.writeValue(v.stack[0], 0)
	}
	return nil
}

func (v *vm) fill(l *inputList, items [][]byte) *table {
	size := 0
	for _, item := range items {
		size += len(item)
	}
	v.allocate(size + len(items)*stringBytes)
	v.allocate(tableBytes + len(items)*slotBytes)
	t, text := &l.table, make([]byte, 0, size)
	t.items = slices.Grow(l.room[:0], len(items))[:len(items)]
	for i, item := range items {
		text = append(text, item...)
		t.items[i] = lua.LString(stringOf(text[len(text)-len(item):]))
	}
	return t
}
