package script

import (
	"fmt"
	"strconv"

	lua "github.com/yuin/gopher-lua"
)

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
	line := 0
	for i := v.depth - 1; i >= 0 && line == 0; i-- {
		line = v.lineOf(i)
	}
	panic(&failure{value, line})
}

// lineOf returns the line that the i-th frame has reached, or 0 for a builtin or no frame.
func (v *vm) lineOf(i int) int {
	if i < 0 || v.frames[i].function.proto == nil {
		return 0
	}
	return int(v.frames[i].function.proto.Lines[max(v.frames[i].pc-1, 0)])
}

// where is the prefix of an error that blames the i-th frame.
func (v *vm) where(i int) string {
	if line := v.lineOf(i); line > 0 {
		return chunkName + ":" + strconv.Itoa(line) + ": "
	}
	return ""
}

// failf raises an error that blames the running Lua function, or the caller of the running builtin.
func (v *vm) failf(format string, args ...any) {
	blamed := v.depth - 1
	if v.frame().function.proto == nil {
		blamed--
	}
	v.raise(v.text(v.where(blamed) + fmt.Sprintf(format, args...)))
}

// protect calls the function below the top nargs values, and catches its error.
func (v *vm) protect(nargs, wanted int) (caught *failure) {
	const stepsPerCatch = 100
	depth, at, held := v.depth, v.top-nargs-1, v.held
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
		v.steps -= stepsPerCatch + 8*(v.depth-depth)
		v.closeUpvalues(at)
		clear(v.stack[at:max(at, v.top)])
		clear(v.frames[depth:v.depth])
		v.depth, v.top, v.held = depth, at, held
	}()
	v.invoke(at, wanted)
	return nil
}
