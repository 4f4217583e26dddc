//go:build interop

package command_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"example.com/baton/internal/front/command/commandtest"
)

// grammar makes Lua programs that never fail, to try the compiler and the interpreter on. N is a number,
// V any value, S a statement and B a block. The first three choices of each end the recursion.
var grammar = map[string][]string{
	"N": {"<n>", "<n>", "<k>", "(<N> + <N>)", "(<N> - <N>)", "(<N> * <k> % 7)", "(- <N>)", "((<V>) and <N> or <N>)", "id(<N>)", "#{<N>, <N>}", "({<N>, 1})[1]", "t.n", "select('#', <V>, two())", "up()"},
	"V": {"<v>", "<c>", "<n>", "<N>", "(<V> and <V>)", "(<V> or <V>)", "<V> and <V>", "<V> or <V>", "(not <V>)", "(<V> == <V>)", "(<V> ~= <V>)", "(<N> < <N>)", "(<N> >= <N>)", "id(<V>)", "t[<k>]", "({x = <V>}).x", "(<k> .. 'x' .. <k>)", "(two())", "(function() return <V> end)()", "t:get(<k>)", "(function(...) return (...) end)(<V>)"},
	"S": {
		"<v> = <V>", "<n> = <N>", "log(<V>)", "<v>, <v> = <V>, <V>", "<n>, <v> = <N>", "<v>, <v>, <v> = <V>, two()", "t[<k>] = <V>", "t[<k>], <v> = <V>, <V>",
		"<v> = <V>, <V>", "t.n = <N>", "local <v> = <V>", "local <v>, <v> = <V>", "local <v>", "local <n> = <N>", "local <v>, <v>, <v> = two()", "do <B> end", "<v> = ({<V>, <V>})[2]",
		"if <V> then <B> end", "if <V> then <B> elseif <V> then <B> else <B> end", "for i = 1, 2 do <B> if <V> then break end <B> end",
		"for _, <v> in ipairs({1, 2}) do <B> end", "repeat local x = <V> <B> until x or true", "while <V> do <B> break end", "pcall(function() <B> error() end)",
		"do local f = function() <B> end <B> f() end", "do local <v> = <V> keep[#keep + 1] = function() return <v> end end", "keep[#keep + 1] = function() return <v> end",
		"if <V> then return done(<V>) end",
	},
	"B": {"<S>", "<S>", "<S>; <S>", "<S>; <S>; <S>"},
	"n": {"a", "b", "c"},
	"v": {"x", "y", "z"},
	"k": {"1", "2", "3"},
	"c": {"nil", "true", "false", "'s'"},
}

const programFrame = `local out, keep, t = {}, {}, {n = 0, get = function(self, k) return self[k] end}
local function log(v) out[#out + 1] = tostring(v == 0 and 0 or v) end
local function id(v) return v end
local function two() return 5, 6 end
local function done(v) log(v) for _, f in ipairs(keep) do log(f()) end return out end
local a, b, c, x, y, z = 1, 2, 3
local function up() return a end
<B>; <B>; <B>
log(a) log(b) log(c) log(x) log(y) log(z) log(t[1]) log(t[2]) log(t[3]) return done(t.n)`

var symbol = regexp.MustCompile(`<\w>`)

func expand(r *rand.Rand, grammar map[string][]string, text string, depth int) string {
	return symbol.ReplaceAllStringFunc(text, func(name string) string {
		choices := grammar[name[1:2]]
		if depth > 4 {
			choices = choices[:min(3, len(choices))]
		}
		return expand(r, grammar, choices[r.IntN(len(choices))], depth+1)
	})
}

func comparePrograms(t *testing.T, grammar map[string][]string, frame string) {
	p := newPair(t, commandtest.StartValkey(t), 2)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		for range 1000 {
			p.compare("EVAL", expand(r, grammar, frame, 0), "0")
		}
	}
}

func TestRandomProgramsAgreeWithValkey(t *testing.T) { comparePrograms(t, grammar, programFrame) }

// changingGrammar makes programs whose calls and metamethods change every local, which shows when each is read.
// T is a table, Y is true and F is false.
var changingGrammar = map[string][]string{
	"N": {
		"<n>", "<n>", "f()", "<k>", "(<N> + <N>)", "(<N> * <N> % 97)", "(- <N>)", "(<Y> and <N>)", "(<Y> and <n>)", "(<F> or <N>)", "(<F> or <n>)", "(<V> and <N> or <N>)",
		"(<N> or <N>)", "m[<N>]", "(m + <N>)", "(<N> .. m)", "#(<N> .. '' .. <N>)", "<T>.id", "(<T>[<N>] or 0)", "<T>:get(<N>)", "id(<N>, <N>)",
	},
	"Y": {"<k>", "true", "'s'", "<N>", "(not <F>)", "(<k> + <k>)", "(-<k>)", "(<k> / (<k> - <k>))", "(<k> % (<k> - <k>))", "((-<k>) ^ 0.5)", "(<V> or <Y>)", "(<Y> and <Y>)", "((<Y> and <k>) * <k>)", "('1' + 1)"},
	"F": {"nil", "false", "(not <k>)", "(not <Y>)", "(<V> and <F>)", "(<F> or <F>)", "(<F> and <V>)"},
	"V": {"<n>", "f()", "nil", "<Y>", "<F>", "(<N> < <N>)", "(<N> >= <N>)", "(<N> == <N>)"},
	"T": {"t", "u", "t", "(<Y> and <T>)", "(<F> or <T>)", "id(<T>, f())"},
	"L": {"<n>", "<n>", "t[<n>]", "<T>[<N>]", "m[<N>]", "<T>.x"},
	"S": {
		"log(<N>)", "log(<V>)", "<L> = <N>", "<L>, <L> = <N>, <N>", "<L>, <L>, <L> = <N>, <N>, <N>", "<L> = <N>, <N>", "<L>, <L> = id(<N>, <N>)", "log(<N> .. ':' .. <N>)", "log(<N> .. <N>)",
		"<L>, t, <L> = <N>, <T>, <N>", "t, <L>, u = <T>, <N>, <T>", "log(next({[<N>] = <N>}))", "if <V> then <S> end", "do local a = <N>; (function() <S> end)() end", "for i = <N>, <N> do log(i) break end",
	},
	"n": {"a", "b"},
	"k": {"1", "2", "3"},
}

const changingFrame = `local out = {}
local function log(...) for _, v in ipairs({...}) do out[#out + 1] = tostring(v == 0 and 0 or v ~= v and 'nan' or v) end end
local function id(...) return ... end
local function new(n)
	local methods = {id = n, get = function(_, k) return n + k end}
	return setmetatable({}, {__index = methods, __newindex = function(_, k, v) log(n, k, v) end})
end
local a, b, t, u = 1, 2, new(1), new(2)
local function f() a, b, t, u = a % 50 + 3, b % 50 + 7, u, t return a + b end
local m = setmetatable({}, {__index = f, __add = f, __concat = f, __newindex = function(_, k, v) log(k, v, f()) end})
log(); <S>; <S>; <S>; log(a, b, t.id) return out`

func TestProgramsThatChangeTheirOperandsAgreeWithValkey(t *testing.T) {
	comparePrograms(t, changingGrammar, changingFrame)
}

func TestLengthsOfListsWithNilsAgreeWithValkey(t *testing.T) {
	comparePrograms(t, map[string][]string{
		"L": {"<v>", "<v>, <v>", "<v>, <v>, <v>", "<L>, <L>", "<L>, <L>", "<L>, <L>, <L>"},
		"v": {"1", "1", "nil"},
	}, `local function count(...) return #arg end local function pack(...) return {...} end local function id(...) return ... end
return {count(<L>), #pack(<L>), #{<L>}, #{<L>, id(<L>)}, #{n = 1, <L>}, #{cmsgpack.unpack(cmsgpack.pack(<L>))}}`)
}

// Which border # names depends on how the table grew. With names among the keys, Baton follows Lua until a key is removed.
func TestLengthsOfSparseTablesAgreeWithValkey(t *testing.T) {
	p := newPair(t, commandtest.StartValkey(t), 2)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		for range 1000 {
			program := "local lengths, t = {}, {" + strings.Repeat("1, ", r.IntN(5)) + "} "
			for i := range 1 + r.IntN(30) {
				program += []string{
					fmt.Sprintf("t[%d] = 1", 1+r.IntN(12)), fmt.Sprintf("t[%d] = 1", 1+r.IntN(40)), fmt.Sprintf("t.k%d = 1", i),
					"t[#t + 1] = 1", "table.insert(t, 1)",
				}[r.IntN(5)] + " lengths[#lengths + 1] = #t "
			}
			p.compare("EVAL", program+"return lengths", "0")
		}
	}
}

func TestLengthsOfListsWithStoredNilsAgreeWithValkey(t *testing.T) {
	p := newPair(t, commandtest.StartValkey(t), 2)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		for range 1000 {
			program := "local lengths, t = {}, {" + strings.Repeat("1, ", r.IntN(5)) + "} "
			for range 1 + r.IntN(80) {
				key := []int{1 + r.IntN(12), r.IntN(50) - 2}[r.IntN(2)]
				program += []string{
					fmt.Sprintf("t[%d] = 1", key), fmt.Sprintf("t[%d] = nil", key), fmt.Sprintf("t[%d.5] = 1", key%3),
					"t[#t + 1] = 1", "table.insert(t, 1)", "table.remove(t)",
				}[r.IntN(6)] + " lengths[#lengths + 1] = #t "
			}
			p.compare("EVAL", program+"local n = 0 for _ in pairs(t) do n = n + 1 end return {n, lengths}", "0")
		}
	}
}
