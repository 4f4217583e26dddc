package script

import "testing"

func expectResults(t *testing.T, cases map[string]string) {
	t.Helper()
	for source, want := range cases {
		if got, err := runWith(t, source, Request{Steps: fullSteps}); err != nil || got != want {
			t.Errorf("%s\n\tgot %s, %v\n\twant %s", source, got, err, want)
		}
	}
}

func TestTheLeftOfAConcatenationIsReadFirst(t *testing.T) {
	expectResults(t, map[string]string{
		`local n = 0 local function f() n = n + 1 return n end return n .. ":" .. f()`:                        "$3|0:1|",
		`local s = "a" local function f() s = "x" return "b" end s = s .. f() return s`:                       "$2|ab|",
		`local s = "a" local t = setmetatable({}, {__index = function() s = 1 return 2 end}) return s .. t.k`: "$2|a2|",
	})
}

func TestAFunctionThatIgnoresItsDotsHasArg(t *testing.T) {
	expectResults(t, map[string]string{
		`local function f(a, ...) return {arg.n, arg[1], arg[3]} end return f(1, 2, nil, 4)`: "*3|:3|:2|:4|",
		`local function f(...) return function() return arg.n end end return f()()`:          ":0|",
		`local arg = 1 local function f(...) return {type(arg), ...} end return f(2)`:        "*2|$3|nil|:2|",
	})
}

func TestNegativeZeroReachesACommandAsZero(t *testing.T) {
	expectResults(t, map[string]string{`return redis.call("echo", -tonumber("0"))`: "$1|0|"})
}

func TestAScriptsErrorNeverPassesForARefusal(t *testing.T) {
	expectResults(t, map[string]string{
		`return {err = "UNAVAILABLE seat"}`: "-ERR UNAVAILABLE seat|",
		`return {err = "TRYAGAIN\nlater"}`:  "-ERR TRYAGAIN later|",
		`return {err = "TRYAGAIN\tlater"}`:  "-ERR TRYAGAIN\tlater|",
		`return {err = " MOVED 1 a:1"}`:     "-ERR  MOVED 1 a:1|",
		`return {err = "ASKED twice"}`:      "-ASKED twice|",
	})
}

func TestALocalIsReadWhenLuaReadsIt(t *testing.T) {
	const frame = `local a, t, u = 1, {}, {} local old = t local function f() a, t = 5, u return 2 end `
	expectResults(t, map[string]string{
		frame + `return (1 and a) * f()`:                             ":10|",
		frame + `return (nil or a) * f()`:                            ":10|",
		frame + `return ((u or -2 * 3) and a) * f()`:                 ":10|",
		frame + `return (u and a) * f()`:                             ":2|",
		frame + `return (1 / 0 and a) * f()`:                         ":2|",
		frame + `return (1 and a) .. f()`:                            "$2|12|",
		frame + `local b t[a], b = f(), 0 return {u[5], #old}`:       "*2|:2|:0|",
		frame + `t[a], a = f(), 0 return {u[1], a}`:                  "*2|:2|:0|",
		frame + `t[a], t, a = 7, u, 2 return {old[1], #u}`:           "*2|:7|:0|",
		frame + `a, t[a], t[a + 1] = 9, 7, 8 return {a, t[1], t[2]}`: "*3|:9|:7|:8|",
	})
}

func TestAListWithNilsHasLuasLength(t *testing.T) {
	expectResults(t, map[string]string{
		`local function f(...) return #arg end return {f(nil, nil, 3), f(1, nil, 3)}`:                "*2|:3|:3|",
		`return #{1, nil, nil, nil, nil, nil, nil, nil, nil, nil, nil, nil, nil, nil, nil, nil, 17}`: ":1|",
	})
}

func TestASmallQueueDoesNotUseUpTheBudget(t *testing.T) {
	expectResults(t, map[string]string{
		`local t = {} for i = 1, 1000 do t[i] = i end for i = 5000, 205000 do t[i - 16] = nil t[i] = i end return #t`: ":1000|",
	})
}
