package script

import (
	"reflect"
	"unsafe"

	lua "github.com/yuin/gopher-lua"
)

// gopher-lua has no debug hook and no allocator to replace, and it keeps the running
// instruction to itself. These types repeat the layout of the leading fields of its
// own, so that the sandbox can look. A test compares them with the library's.

type state struct {
	G       *lua.Global
	Parent  *lua.LState
	Env     *lua.LTable
	Panic   func(*lua.LState)
	Dead    bool
	Options lua.Options

	_            int32
	reg          *registry
	_            [2]uintptr // the call stack: see callStackOf
	_            uintptr
	currentFrame *frame
	_            bool
	uvcache      *upvalue // the open ones, by rising index
	hasErrorFunc bool
}

type registry struct {
	array []lua.LValue
	top   int
}

type frame struct {
	Idx        int
	Fn         *lua.LFunction
	Parent     *frame
	Pc         int
	Base       int
	LocalBase  int
	ReturnBase int
	NArgs      int
	NRet       int
}

type upvalue struct {
	next  *upvalue
	_     uintptr
	index int
}

type table struct {
	Metatable lua.LValue
	array     []lua.LValue // keys from 1 up to lua.MaxArrayIndex, with nil in the holes
	dict      map[lua.LValue]lua.LValue
	strdict   map[string]lua.LValue
	keys      []lua.LValue // that the two maps have ever held, in order
}

type callStack interface {
	Sp() int
	SetSp(int)
}

func stateOf(l *lua.LState) *state { return (*state)(unsafe.Pointer(l)) }
func inside(t *lua.LTable) *table  { return (*table)(unsafe.Pointer(t)) }

func callStackOf(l *lua.LState) callStack {
	field := reflect.ValueOf(l).Elem().FieldByName("stack")
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface().(callStack)
}

// openUpvalues is the length of a list that the library walks whole.
func (s *state) openUpvalues() (n int) {
	for u := s.uvcache; u != nil; u = u.next {
		n++
	}
	return n
}

// closeUpvalues detaches the upvalues of the registers from base on.
func (s *state) closeUpvalues(base int) {
	link := &s.uvcache
	for *link != nil && (*link).index < base {
		link = &(*link).next
	}
	for u := *link; u != nil; u = u.next {
		(*lua.Upvalue)(unsafe.Pointer(u)).Close()
	}
	*link = nil
}

// bytesOf returns s's own memory, which must not be changed.
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// stringOf returns b's own memory, which must never change again.
func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
