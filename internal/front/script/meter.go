package script

import (
	"unsafe"

	lua "github.com/yuin/gopher-lua"
)

// The meter counts a run's work and memory, the same on every machine.
//
// Work is counted in steps of about 15 ns. Whatever can take longer pays first.
//
// Go will not say how much memory one script holds, and most of what a script
// allocates is soon garbage. So each allocation adds to an estimate that only rises.
// When that passes the limit, a census walks all that the script can still reach.
// The script is stopped only if that too is over the limit.
//
// The estimate is also reserved, in a few large steps, from the Room of the writer that takes the script's reply.

const (
	maxMemoryBytes = 64 << 20
	// freeBytes is what a script may use without asking, and more than one can in the time that a worker gives it.
	freeBytes = 1 << 20

	stepsPerPoll    = 5000
	stepsPerBuiltin = 3
	bytesPerStep    = 32 // allocated, copied or hashed
	textPerStep     = 4  // looked at a byte at a time

	// About what Go allocates.
	slotBytes     = 16
	numberBytes   = 8
	stringBytes   = 16
	tableBytes    = 80
	fieldBytes    = 96 // with its place in the index
	functionBytes = 80
	upvalueBytes  = 56
)

type meter struct {
	steps    int // left until the next poll
	later    int // left after that
	used     int // bytes: at least what is live
	held     int // bytes allocated by running builtins, which a census may not find
	reserved int // bytes, beyond freeBytes
}

func (v *vm) spend(steps int) {
	if v.steps -= steps; v.steps < 0 {
		v.poll()
	}
}

func (v *vm) poll() {
	left := v.steps + v.later
	if left < 0 {
		v.stop(ErrOverBudget)
	}
	if v.Cancelled != nil && v.Cancelled() {
		v.stop(ErrCancelled)
	}
	v.steps = min(left, stepsPerPoll)
	v.later = left - v.steps
}

// allocate is called by a builtin before it allocates.
func (v *vm) allocate(bytes int) {
	v.grow(bytes)
	v.held += bytes
}

// grow is allocate for memory that the script can reach at once.
func (v *vm) grow(bytes int) {
	if v.used += bytes; v.used > maxMemoryBytes {
		if bytes > maxMemoryBytes {
			v.stop(ErrTooMuchMemory)
		}
		if v.used = v.census() + v.held + bytes; v.used > maxMemoryBytes {
			v.stop(ErrTooMuchMemory)
		}
	}
	if v.used > freeBytes+v.reserved {
		v.askForRoom()
	}
	v.spend(bytes / bytesPerStep)
}

func (v *vm) askForRoom() {
	if v.reserved = min(3*v.used, maxMemoryBytes); v.Out != nil && v.Out.Room != nil && !v.Out.Room.Reserve(v.reserved) {
		v.stop(ErrTooMuchMemory)
	}
}

// census returns the bytes that the script can reach.
func (v *vm) census() (bytes int) {
	const stepsPerObject, sharedStringBytes = 10, 64
	seen, work := map[unsafe.Pointer]bool{}, 0
	var pending []lua.LValue
	isNew := func(p unsafe.Pointer) bool {
		work += stepsPerObject
		was := seen[p]
		seen[p] = true
		return !was
	}
	visit := func(values ...lua.LValue) {
		work += len(values)
		for _, value := range values {
			switch value := value.(type) {
			case lua.LNumber:
				bytes += numberBytes
			case lua.LString:
				if bytes += stringBytes; len(value) < sharedStringBytes || isNew(unsafe.Pointer(unsafe.StringData(string(value)))) {
					bytes += len(value)
				}
			case *table:
				if value != nil && isNew(unsafe.Pointer(value)) {
					pending = append(pending, value)
				}
			case *function:
				if isNew(unsafe.Pointer(value)) {
					pending = append(pending, value)
				}
			}
		}
	}
	visit(v.globals)
	for value := range v.serials {
		visit(value)
	}
	clear(v.stack[v.top:]) // what ended calls left there
	visit(v.stack[:v.top]...)
	for len(pending) > 0 {
		object := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		switch object := object.(type) {
		case *table:
			bytes += tableBytes + object.partBytes()
			visit(object.meta)
			visit(object.items...)
			for _, f := range object.fields {
				visit(f.key, f.value)
			}
		case *function:
			bytes += functionBytes + len(object.upvalues)*upvalueBytes
			for _, u := range object.upvalues {
				visit(u.value)
			}
		}
		v.spend(work)
		work = 0
	}
	return bytes
}

// lengthOf is a string's length, or 0.
func lengthOf(value lua.LValue) int {
	s, _ := value.(lua.LString)
	return len(s)
}

// text returns s, which a builtin has just made, as a value.
func (v *vm) text(s string) lua.LValue {
	v.allocate(stringBytes + len(s))
	return lua.LString(s)
}

// appendText is append for a builtin that builds a string.
func (v *vm) appendText(b []byte, s string) []byte {
	v.allocate(len(s))
	return append(b, s...)
}
