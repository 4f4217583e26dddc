package script

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"strconv"

	lua "github.com/yuin/gopher-lua"
)

func (v *vm) mathLibrary() *table {
	unary := func(name string, f func(float64) float64) builtin {
		return builtin{name, func(v *vm) int { return v.push(number(f(v.number(1)))) }}
	}
	binary := func(name string, f func(v *vm, x, y float64) float64) builtin {
		return builtin{name, func(v *vm) int { return v.push(lua.LNumber(f(v, v.number(1), v.number(2)))) }}
	}
	extreme := func(name string, sign float64) builtin {
		return builtin{name, func(v *vm) int {
			best := v.number(1)
			for i := 2; i <= len(v.args()); i++ {
				if x := v.number(i); sign*x > sign*best {
					best = x
				}
			}
			return v.push(lua.LNumber(best))
		}}
	}
	t := v.newLibrary(
		unary("abs", math.Abs), unary("ceil", math.Ceil), unary("floor", math.Floor), unary("sqrt", math.Sqrt),
		unary("exp", math.Exp), unary("log", math.Log), unary("log10", log10),
		unary("sin", math.Sin), unary("cos", math.Cos), unary("tan", math.Tan),
		unary("asin", math.Asin), unary("acos", math.Acos), unary("atan", math.Atan),
		unary("sinh", math.Sinh), unary("cosh", math.Cosh), unary("tanh", math.Tanh),
		unary("deg", func(x float64) float64 { return x / (math.Pi / 180) }),
		unary("rad", func(x float64) float64 { return x * (math.Pi / 180) }),
		binary("atan2", func(_ *vm, x, y float64) float64 { return math.Atan2(x, y) }),
		binary("ldexp", func(v *vm, x, _ float64) float64 { return math.Ldexp(x, v.integer(2)) }),
		binary("fmod", fmod), binary("mod", fmod), binary("pow", power),
		extreme("max", 1), extreme("min", -1),
		builtin{"frexp", func(v *vm) int {
			fraction, exponent := math.Frexp(v.number(1))
			return v.push(lua.LNumber(fraction), lua.LNumber(exponent))
		}},
		builtin{"modf", func(v *vm) int {
			whole, fraction := math.Modf(v.number(1))
			return v.push(lua.LNumber(whole), lua.LNumber(fraction))
		}},
		builtin{"random", mathRandom},
		builtin{"randomseed", func(v *vm) int {
			v.seed(uint64(v.integer(1)))
			return 0
		}},
	)
	v.define(t, "pi", lua.LNumber(math.Pi))
	v.define(t, "huge", lua.LNumber(math.Inf(1)))
	return t
}

// log10 is exact at the powers of ten, as C's is and Go's is not. Scripts count digits with it.
func log10(x float64) float64 {
	rough := math.Log10(x)
	if !(math.Abs(rough) < 308) {
		return rough
	}
	whole := math.Round(rough)
	nearest, _ := strconv.ParseFloat("1e"+strconv.Itoa(int(whole)), 64) // math.Pow10 may be a bit off
	return whole + math.Log1p((x-nearest)/nearest)/math.Ln10
}

func fmod(v *vm, x, y float64) float64 {
	_, high := math.Frexp(x)
	_, low := math.Frexp(y)
	v.spend(max(high-low, 0)) // math.Mod loops once for each bit of the quotient
	return math.Mod(x, y)
}

func (v *vm) seed(seed uint64) { v.random = rand.New(rand.NewPCG(seed, 0)) }

func mathRandom(v *vm) int {
	if v.random == nil {
		v.seed(v.Host.Random())
	}
	nargs, low := len(v.args()), 1
	switch {
	case nargs == 0:
		return v.push(lua.LNumber(v.random.Float64()))
	case nargs == 2:
		low = v.integer(1)
	case nargs > 2:
		v.failf("wrong number of arguments")
	}
	high := v.integer(nargs)
	if high < low {
		v.badArg(nargs, "interval is empty")
	}
	return v.pushInt(low + v.random.IntN(high-low+1))
}

// word is an argument of the bit library: a number modulo 2³².
func (v *vm) word(i int) uint32 { return uint32(math.Float64bits(v.number(i) + 3<<51)) }

func bitBuiltins() []builtin {
	unary := func(name string, f func(uint32) uint32) builtin {
		return builtin{name, func(v *vm) int { return v.pushInt(int(int32(f(v.word(1))))) }}
	}
	shift := func(name string, f func(uint32, int) uint32) builtin {
		return builtin{name, func(v *vm) int { return v.pushInt(int(int32(f(v.word(1), int(v.word(2)&31))))) }}
	}
	fold := func(name string, f func(x, y uint32) uint32) builtin {
		return builtin{name, func(v *vm) int {
			x := v.word(1)
			for i := 2; i <= len(v.args()); i++ {
				x = f(x, v.word(i))
			}
			return v.pushInt(int(int32(x)))
		}}
	}
	return []builtin{
		unary("tobit", func(x uint32) uint32 { return x }),
		unary("bnot", func(x uint32) uint32 { return ^x }),
		unary("bswap", bits.ReverseBytes32),
		fold("band", func(x, y uint32) uint32 { return x & y }),
		fold("bor", func(x, y uint32) uint32 { return x | y }),
		fold("bxor", func(x, y uint32) uint32 { return x ^ y }),
		shift("lshift", func(x uint32, n int) uint32 { return x << n }),
		shift("rshift", func(x uint32, n int) uint32 { return x >> n }),
		shift("arshift", func(x uint32, n int) uint32 { return uint32(int32(x) >> n) }),
		shift("rol", bits.RotateLeft32),
		shift("ror", func(x uint32, n int) uint32 { return bits.RotateLeft32(x, -n) }),
		{"tohex", func(v *vm) int {
			digits, format := v.integerOr(2, 8), "%08x"
			if v.spend(10); digits < 0 {
				digits, format = -digits, "%08X"
			}
			return v.push(v.text(fmt.Sprintf(format, v.word(1))[8-min(digits, 8):]))
		}},
	}
}
