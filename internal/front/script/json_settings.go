package script

import (
	"math"
	"strconv"

	lua "github.com/yuin/gopher-lua"
)

// jsonSettings last for one run. In Redis they outlive it, but here the next script may run on another node.
type jsonSettings struct {
	sparseToObject, encodeInvalid, decodeInvalid, keepBuffer lua.LValue // a boolean, or for encodeInvalid "null"
	sparseRatio, sparseSafe                                  int
	encodeDepth, decodeDepth, precision                      int
}

var defaultJSON = jsonSettings{
	sparseToObject: lua.LFalse, encodeInvalid: lua.LFalse, decodeInvalid: lua.LTrue, keepBuffer: lua.LTrue,
	sparseRatio: 2, sparseSafe: 10, encodeDepth: maxNesting, decodeDepth: maxNesting, precision: numberDigits,
}

// jsonSetters each change the settings for which they are given arguments, and return them all.
func jsonSetters() []builtin {
	setter := func(name string, settings int, run func(v *vm, s *jsonSettings) []lua.LValue) builtin {
		return builtin{name, func(v *vm) int {
			if len(v.args()) > settings {
				v.badArg(settings+1, "found too many arguments")
			}
			if v.json == &defaultJSON {
				v.json = new(defaultJSON)
			}
			return v.push(run(v, v.json)...)
		}}
	}
	return []builtin{
		setter("encode_sparse_array", 3, func(v *vm, s *jsonSettings) []lua.LValue {
			return []lua.LValue{v.setSwitch(&s.sparseToObject, ""), v.setWithin(2, &s.sparseRatio, 0, math.MaxInt32), v.setWithin(3, &s.sparseSafe, 0, math.MaxInt32)}
		}),
		setter("encode_max_depth", 1, func(v *vm, s *jsonSettings) []lua.LValue {
			return []lua.LValue{v.setWithin(1, &s.encodeDepth, 1, math.MaxInt32)}
		}),
		setter("decode_max_depth", 1, func(v *vm, s *jsonSettings) []lua.LValue {
			return []lua.LValue{v.setWithin(1, &s.decodeDepth, 1, math.MaxInt32)}
		}),
		setter("encode_number_precision", 1, func(v *vm, s *jsonSettings) []lua.LValue {
			return []lua.LValue{v.setWithin(1, &s.precision, 1, numberDigits)}
		}),
		setter("encode_keep_buffer", 1, func(v *vm, s *jsonSettings) []lua.LValue { return []lua.LValue{v.setSwitch(&s.keepBuffer, "")} }),
		setter("encode_invalid_numbers", 1, func(v *vm, s *jsonSettings) []lua.LValue { return []lua.LValue{v.setSwitch(&s.encodeInvalid, "null")} }),
		setter("decode_invalid_numbers", 1, func(v *vm, s *jsonSettings) []lua.LValue { return []lua.LValue{v.setSwitch(&s.decodeInvalid, "")} }),
	}
}

// setWithin stores argument i, if it is given, and returns the setting.
func (v *vm) setWithin(i int, setting *int, least, most int) lua.LValue {
	n := v.integerOr(i, *setting)
	if n < least || n > most {
		v.badArg(1, "expected integer between "+strconv.Itoa(least)+" and "+strconv.Itoa(most))
	}
	*setting = n
	return number(float64(n))
}

// setSwitch stores the first argument, if it is given, and returns the setting. It may be a boolean, "on", "off" or any third word.
func (v *vm) setSwitch(setting *lua.LValue, third string) lua.LValue {
	switch arg := v.arg(1); {
	case arg == lua.LNil:
	case arg.Type() == lua.LTBool, third != "" && arg == lua.LString(third):
		*setting = arg
	case v.str(1) == "on", v.str(1) == "off":
		*setting = lua.LBool(v.str(1) == "on")
	default:
		v.badArg(1, "invalid option '"+v.str(1)[:min(len(v.str(1)), 200)]+"'")
	}
	return *setting
}
