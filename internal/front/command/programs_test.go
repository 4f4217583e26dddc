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

func expand(r *rand.Rand, text string, depth int) string {
	return symbol.ReplaceAllStringFunc(text, func(name string) string {
		choices := grammar[name[1:2]]
		if depth > 4 {
			choices = choices[:3]
		}
		return expand(r, choices[r.IntN(len(choices))], depth+1)
	})
}

func TestRandomProgramsAgreeWithValkey(t *testing.T) {
	p := newPair(t, commandtest.StartValkey(t), 2)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		for range 1000 {
			p.compare("EVAL", expand(r, programFrame, 0), "0")
		}
	}
}

// Which border # names depends on how the table grew. Baton follows Lua until a key is removed.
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
