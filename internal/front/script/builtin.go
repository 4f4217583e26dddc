package script

import (
	"errors"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// builtin reads its arguments from v, pushes its results and returns their number.
type builtin struct {
	name string
	run  func(v *vm) int
}

// newBuiltin returns b as a value. kept is what its closure holds, for a census to find.
func newBuiltin(b builtin, kept ...lua.LValue) *function {
	f := &function{builtin: b}
	for _, value := range kept {
		f.upvalues = append(f.upvalues, &upvalue{at: closed, value: value})
	}
	return f
}

// newLibrary returns a frozen table of functions.
func (v *vm) newLibrary(builtins ...builtin) *table {
	t := &table{frozen: true}
	for _, b := range builtins {
		v.define(t, b.name, newBuiltin(b))
	}
	return t
}

// define sets a field of a table that scripts cannot change.
func (v *vm) define(t *table, name string, value lua.LValue) { v.put(t, lua.LString(name), value) }

func (v *vm) openLibraries() {
	globals, strs := v.newLibrary(baseBuiltins()...), v.newLibrary(stringBuiltins()...)
	v.define(globals, "_G", globals)
	v.define(globals, "_VERSION", lua.LString(lua.LuaVersion))
	v.define(globals, "KEYS", lua.LFalse)
	v.define(globals, "ARGV", lua.LFalse)
	v.define(globals, "string", strs)
	v.define(globals, "table", v.newLibrary(tableBuiltins()...))
	v.define(globals, "math", v.mathLibrary())
	v.define(globals, "bit", v.newLibrary(bitBuiltins()...))
	v.define(globals, "cjson", v.jsonLibrary())
	v.define(globals, "cmsgpack", v.msgpackLibrary())
	v.define(globals, "struct", v.newLibrary(structBuiltins()...))
	redis := v.redisLibrary()
	v.define(globals, "redis", redis)
	v.define(globals, "server", redis) // Valkey's name
	globals.meta = v.newLibrary(builtin{"__index", func(v *vm) int {
		v.failf("Script attempted to access nonexistent global variable '%.200s'", v.str(2))
		return 0
	}})

	v.globals, v.stringMeta = globals, v.newLibrary()
	v.define(v.stringMeta, "__index", strs)
}

// args is valid until the next push or call.
func (v *vm) args() []lua.LValue {
	return v.stack[v.frame().base:v.top]
}

// arg counts from 1.
func (v *vm) arg(i int) lua.LValue {
	if args := v.args(); i <= len(args) {
		return args[i-1]
	}
	return lua.LNil
}

// push returns the number of values, so that a builtin can end with it.
func (v *vm) push(values ...lua.LValue) int {
	v.reserve(v.top + len(values))
	v.top += copy(v.stack[v.top:], values)
	return len(values)
}

func (v *vm) pushInt(n int) int { return v.push(number(float64(n))) }

func (v *vm) badArg(i int, problem string) {
	v.failf("bad argument #%d to '%s' (%s)", i, v.frame().function.name, problem)
}

func (v *vm) wrongType(i int, expected string) {
	got := "no value"
	if i <= len(v.args()) {
		got = v.arg(i).Type().String()
	}
	v.badArg(i, expected+" expected, got "+got)
}

func (v *vm) any(i int) lua.LValue {
	if i > len(v.args()) {
		v.badArg(i, "value expected")
	}
	return v.arg(i)
}

// table returns the first argument.
func (v *vm) table() *table {
	t, ok := v.arg(1).(*table)
	if !ok {
		v.wrongType(1, "table")
	}
	return t
}

func (v *vm) str(i int) string {
	s, ok := v.toString(v.arg(i))
	if !ok {
		v.wrongType(i, "string")
	}
	return s
}

func (v *vm) number(i int) float64 {
	n, ok := v.toNumber(v.arg(i))
	if !ok {
		v.wrongType(i, "number")
	}
	return n
}

// integer is kept small enough for sums not to overflow.
func (v *vm) integer(i int) int { return int(max(min(truncate(v.number(i)), 1<<53), -1<<53)) }

func (v *vm) integerOr(i, otherwise int) int {
	if v.arg(i) == lua.LNil {
		return otherwise
	}
	return v.integer(i)
}

// truncate is C's conversion on x86, whatever the machine.
func truncate(f float64) int64 {
	if f >= -(1<<63) && f < 1<<63 {
		return int64(f)
	}
	return math.MinInt64
}

// truncateUnsigned is C's conversion to an unsigned word, as on x86-64.
func truncateUnsigned(f float64) uint64 {
	if f >= 1<<63 {
		return uint64(truncate(f-1<<63)) ^ 1<<63
	}
	return uint64(truncate(f))
}

func (v *vm) toString(value lua.LValue) (string, bool) {
	switch value := value.(type) {
	case lua.LString:
		return string(value), true
	case lua.LNumber:
		return v.formatNumber(float64(value)), true
	}
	return "", false
}

func (v *vm) toNumber(value lua.LValue) (float64, bool) {
	switch value := value.(type) {
	case lua.LNumber:
		return float64(value), true
	case lua.LString:
		v.spend(3 + len(value))
		return parseNumber(string(value))
	}
	return 0, false
}

const spaces = " \t\n\v\f\r"

// parseNumber is C's strtod, with space allowed on either side.
func parseNumber(s string) (float64, bool) {
	if n, err := strconv.ParseUint(s, 10, 53); err == nil {
		return float64(n), true
	}
	if s = strings.Trim(s, spaces); strings.ContainsAny(s, "xX") && !strings.ContainsAny(s, "pP") {
		s += "p0"
	}
	f, err := strconv.ParseFloat(s, 64)
	return f, !errors.Is(err, strconv.ErrSyntax) && !strings.Contains(s, "_")
}

const numberDigits = 14

// formatNumber is C's "%.14g".
func (v *vm) formatNumber(f float64) string {
	if f != 0 && math.Abs(f) < 1e14 && f == math.Trunc(f) {
		v.spend(4)
		return strconv.FormatInt(int64(f), 10)
	}
	if v.spend(12); !isFinite(f) {
		return formatNotFinite(f)
	}
	return strconv.FormatFloat(f, 'g', numberDigits, 64)
}

func isFinite(f float64) bool { return !math.IsNaN(f) && !math.IsInf(f, 0) }

func formatNotFinite(f float64) string {
	return strings.ToLower(strings.TrimPrefix(strconv.FormatFloat(f, 'g', -1, 64), "+"))
}
