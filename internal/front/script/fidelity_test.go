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
