package script

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"example.com/baton/internal/front/resp"
)

const fullSteps = 60_000_000

// echoHost answers every command with its last argument.
type echoHost struct{}

func (echoHost) Random() uint64 { return 1 }

func (echoHost) Call(args [][]byte, out *resp.Writer, _ int) (int, int, error) {
	if string(args[0]) == "panic" {
		panic("broken invariant")
	}
	out.Bulk(args[len(args)-1])
	return 1, 0, nil
}

func runWith(t testing.TB, source string, r Request) (string, error) {
	t.Helper()
	s, err := new(Cache).For(Unlimited).Load([]byte(source))
	if err != nil {
		t.Fatal(err)
	}
	r.Host, r.Out = echoHost{}, &resp.Writer{}
	err = s.Run(r)
	return strings.ReplaceAll(string(r.Out.Buf), "\r\n", "|"), err
}

func TestResults(t *testing.T) {
	for source, want := range map[string]string{
		`return {1, 2.9, "a", true, false, {ok = "x"}, nil, 5}`:                  "*6|:1|:2|$1|a|:1|$-1|+x|",
		`local a, b = 1, 2 a, b = b, a return a .. b`:                            "$2|21|",
		`return redis.call("echo", 0.1 + 0.2) .. " " .. 0.1 + 0.2`:               "$23|0.30000000000000004 0.3|",
		`local t = {} t[5] = 1 return #t`:                                        ":0|",
		`local t = {} t[5] = 1 table.insert(t, "a") return {t[1], #{1, nil, 3}}`: "*2|$1|a|:3|",
		`return #setmetatable({1}, {__len = function() return 9 end})`:           ":1|",
		`return {math.floor(math.log10(1e15)), tostring(1 % 0.1)}`:               "*2|:15|$1|0|",
		`local goto = {goto = "goto"} return goto.goto`:                          "$4|goto|",
		`local t = {} for i = 1, 1e4 do t[i * 1e3] = {[1e6] = 1} end return #t`:  ":0|",
		`return "010" + 010`: ":20|",
		`local n = 0 local function f() n = n + 1 end pcall(error) f() return n`:           ":1|",
		`return cjson.encode(cjson.decode('{"b":[1,null],"a":"\\u00e9"}'))`:                "$23|{\"b\":[1,null],\"a\":\"é\"}|",
		`return (("a b"):gsub("(%w) (%w)", "%2%1")) .. ("%03d"):format(7)`:                 "$5|ba007|",
		`return tostring({}) .. tostring(type)`:                                            "$37|table: 0x00000001function: 0x00000002|",
		`return redis.error_reply("TRYAGAIN later")`:                                       "-ERR TRYAGAIN later|",
		`return {err = "A b\r\n+OK"}`:                                                      "-A b  +OK|",
		"\nerror({})":                                                                      "-ERR unknown error script: ",
		"return #{" + strings.Repeat("1,", 30000) + "}":                                    ":30000|",
		`local t = {} for i = 1, 2e5 do t[i] = i end while #t > 0 do t[#t] = nil end`:      "$-1|",
		`local s = "" for i = 1, 5000 do s = s .. ("x"):rep(50) end return #s`:             ":250000|", // 600 MB of garbage
		`local s, t = ("x"):rep(2^20), {} for i = 1, 500 do t[i] = s local _ = s .. i end`: "$-1|",
	} {
		if got, err := runWith(t, source, Request{Steps: fullSteps}); err != nil || !strings.HasPrefix(got, want) {
			t.Errorf("%.90s\n\tgot %s, %v\n\twant %s", source, got, err, want)
		}
	}
}

func TestNothingOutsideIsReachable(t *testing.T) {
	for _, name := range strings.Fields("io os package require dofile loadfile load loadstring module debug coroutine channel getfenv setfenv newproxy collectgarbage print") {
		if got, _ := runWith(t, "return "+name, Request{Steps: 1000}); !strings.Contains(got, "nonexistent global variable '"+name+"'") {
			t.Errorf("%s: got %s", name, got)
		}
	}
}

func TestNothingOutlivesARun(t *testing.T) {
	for _, source := range []string{
		`x = 1`, `function f() end`, `KEYS = 1`, `_G.x = 1`, `redis.call = nil`, `string[1] = 1`, `cjson.null = 1`,
		`rawset(math, "pi", 3)`, `setmetatable(table, {})`, `table.insert(bit, 1)`, `getmetatable(_G).__index = nil`,
		`getmetatable("").__index.len = 1`, `getmetatable("").x = 1`, `setmetatable({}, {__newindex = _G}).x = 1`,
	} {
		if got, _ := runWith(t, source, Request{Steps: 1000}); !strings.Contains(got, "Attempt to modify a readonly table") {
			t.Errorf("%s: got %s", source, got)
		}
	}
	for range 3 {
		source := `local before = {#KEYS, false} KEYS[1] = 1 redis.setresp(3) return before[1]`
		if got, _ := runWith(t, source, Request{Steps: 1000}); got != ":0|" {
			t.Errorf("KEYS was kept: %s", got)
		}
		if got, _ := runWith(t, `return false`, Request{Steps: 1000}); got != "$-1|" {
			t.Errorf("the protocol was kept: %s", got)
		}
	}
}

// runaways never end, each by another kind of work.
var runaways = map[string]string{
	"loop":         `while true do end`,
	"arithmetic":   `local x = 0 while true do x = x * 0.5 + 1000.5 end`,
	"caught":       `while true do pcall(function() while true do end end) end`,
	"handler":      `while true do xpcall(error, function() while true do end end) end`,
	"errors":       `while true do pcall(error, "x") end`,
	"tail calls":   `local function f() return f() end f()`,
	"commands":     `while true do local _ = redis.call("echo", "x") end`,
	"tables":       `while true do local _ = {1, 2, a = 3} end`,
	"backtracking": `return ("a"):rep(100):find(("a*"):rep(50) .. "b")`,
	"comparing":    `local a, b = ("x"):rep(2^17), ("x"):rep(2^17) while a <= b and a == b do end`,
	"hashing":      `local t, k = {1, a = 1}, ("x"):rep(2^17) for i = 1, 20 do t["k" .. i] = 1 end while not t[k] do end`,
	"concat":       `local n = 0 while true do n = n + 1 local _ = "seat:" .. n end`,
	"holes":        `local t = {[10000] = 1} while next(t) do end`,
	"pairs":        `local t = {a = 1, b = 2, c = 3} while true do for _ in pairs(t) do end end`,
	"shifting":     `local t = {[10000] = 1} while true do table.insert(t, 1, 1) table.remove(t, 1) end`,
	"sorting":      `local t = {} for i = 1, 500 do t[i] = i * 7919 % 500 end while true do table.sort(t, function(a, b) return a > b end) table.sort(t) end`,
	"modulo":       `local x = 1e308 while x % 3 do end`,
	"format":       `while true do local _ = ("%d %s %.2f"):format(1, "a", 1e300) end`,
	"json":         `local t = {a = {1, 2.5, "x"}, b = "text"} while true do t = cjson.decode(cjson.encode(t)) end`,
	"msgpack":      `local t = {a = {1, 2.5, "x"}, b = "text"} while true do t = cmsgpack.unpack(cmsgpack.pack(t)) end`,
	"msgpack loop": `local t = {} for i = 1, 9 do t[i] = t end return cmsgpack.pack(t)`,
	"varargs":      `local function f(...) return f(...) end f(unpack({}, 1, 5000))`,
	"inheritance":  `local t = {} for i = 1, 18 do t = setmetatable({}, {__index = t}) end while not t.x do end`,
	"upvalues":     `local function f(n) local a, b = 1, 2 local function g() return a, b end while n == 0 do g() end f(n - 1) end f(300)`,
}

func TestRunawaysAreStopped(t *testing.T) {
	for name, source := range runaways {
		if got, err := runWith(t, source, Request{Steps: 500_000}); got != "" || !errors.Is(err, ErrOverBudget) {
			t.Errorf("%s: got %.80q, %v", name, got, err)
		}
		polls := 0
		cancelled := func() bool { polls++; return polls == 10 }
		if got, err := runWith(t, source, Request{Steps: fullSteps, Cancelled: cancelled}); got != "" || !errors.Is(err, ErrCancelled) {
			t.Errorf("%s: got %.80q, %v", name, got, err)
		}
	}
}

func TestHoardersAreStopped(t *testing.T) {
	const ballast = `local ballast = ("x"):rep(60 * 2^20) ` // so that the limit comes soon
	const big = `local s, t = ("x"):rep(2^20), {} `
	for _, source := range []string{
		`return ("x"):rep(2^40)`,
		`pcall(string.rep, "x", 2^30) return 1`,
		`local s = "x" while true do s = s .. s end`,
		`local t = {} for i = 2^20 - 10, 1e9 do t[i] = true end`,
		ballast + `local t = {} for i = 1, 1e9 do t[i] = true end`,
		ballast + `local t = {} for i = 1, 1e9 do t[-i] = true end`,
		ballast + `local t while true do t = {t} end`,
		ballast + `local f while true do local g = f f = function() return g end end`,
		`local t = {} for i = 1, 1e9 do t[i] = {[1e6] = 1} end`,
		`local function f() return 1 + f() end f()`,
		`local function f() pcall(f) end f()`,
		`return setmetatable({}, {__index = function(t, k) return t[k] + 1 end}).x`,
		`return tostring(setmetatable({}, {__tostring = tostring}))`,
		`local function f(...) return 1 + f(...) end f(unpack({}, 1, 8000))`,
		`local t = {} t[1] = t return t`,
		big + `for i = 1, 1e9 do t[i] = s .. i end`,
		big + `for i = 1, 1e9 do t[i] = (s .. i):gmatch(".") end`,
		big + `for i = 1, 1e9 do t[i] = redis.call("echo", s) end`,
		big + `local o = setmetatable({}, {__concat = function() return s end}) for i = 1, 1e9 do t[i] = i .. o .. "" end`,
		big + `for i = 1, 1e9 do tostring({s .. i}) end`,
		big + `return s:gsub(".", s)`,
		big + `for i = 1, 1000 do t[i] = s end return t`,
		big + `for i = 1, 1000 do t[i] = s end return table.concat(t)`,
		ballast + big + `for i = 1, 1000 do t[i] = s end return cjson.encode(t)`,
		big + `for i = 1, 1000 do t[i] = s end return (("%s"):rep(1000)):format(unpack(t))`,
		ballast + big + `for i = 1, 1000 do t[i] = s end return cmsgpack.pack(t)`,
		ballast + `return cmsgpack.unpack("\221\255\255\255\255" .. ("\144"):rep(2^17))`,
		ballast + `cjson.encode_sparse_array(false, 0) return cjson.encode({[2^40] = 1})`,
		ballast + `return cjson.decode("[" .. ("[],"):rep(2^17) .. "1]")`,
		big + `local function f() return (("ab"):gsub(".", function(c) return c == "a" and s or f() end)) end f()`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got, err := runWith(t, source, Request{Steps: 10 * fullSteps})
		runtime.ReadMemStats(&after)
		if got != "" || !errors.Is(err, ErrTooMuchMemory) {
			t.Errorf("%s: got %.80q, %v", source, got, err)
		}
		// This counts garbage too: growing a slice allocates five times its final size.
		if total := after.TotalAlloc - before.TotalAlloc; total > 12*maxMemoryBytes {
			t.Errorf("%s: allocated %d MiB", source, total>>20)
		}
	}
}

func TestWorkIsCountedTheSameEachTime(t *testing.T) {
	source := `local t = {} for i = 1, 30 do t["k" .. i] = {i} end return cjson.encode(t)`
	enough := 0
	for _, err := runWith(t, source, Request{}); err != nil; _, err = runWith(t, source, Request{Steps: enough}) {
		enough++
	}
	for range 20 {
		_, short := runWith(t, source, Request{Steps: enough - 1})
		if _, err := runWith(t, source, Request{Steps: enough}); err != nil || short == nil {
			t.Fatalf("with %d steps: %v; with one less: %v", enough, err, short)
		}
	}
}

func TestHostPanicsAreNotCaught(t *testing.T) {
	defer func() {
		if r := recover(); r != "broken invariant" {
			t.Errorf("recovered %v", r)
		}
	}()
	_, _ = runWith(t, `pcall(redis.call, "panic")`, Request{Steps: 1000})
}

func TestRefusedScripts(t *testing.T) {
	for source, want := range map[string]string{
		"\nreturn +":                       "Error compiling script (new function): user_script:2: syntax error near '+'",
		"break":                            "no loop to break",
		"goto x":                           "error near 'x'",
		"::x::":                            "no labels",
		"return function() return ... end": "outside a vararg function",
		"return " + strings.Repeat("not ", 5000) + "1": "too many syntax levels",
		strings.Repeat("local x ", 300):                "too complex",
		strings.Repeat(" ", MaxSourceBytes+1):          "longer than 256 KiB",
		"#!js\n":                                       "Unexpected engine",
		"#!lua flags=fast\n":                           "Unexpected flag",
	} {
		if _, err := new(Cache).For(Unlimited).Load([]byte(source)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %s", source, err, want)
		}
	}
}

func TestCacheKeepsWhatIsUsed(t *testing.T) {
	c := new(Cache).For(Unlimited)
	hot, _ := c.Load([]byte("return 'hot'"))
	cold, _ := c.Load([]byte("return 'cold'"))
	for i := range 3 * maxCachedScripts {
		if _, err := c.Load(fmt.Appendf(nil, "return %d", i)); err != nil {
			t.Fatal(err)
		}
		if c.Find([]byte(strings.ToUpper(hot.SHA1))) != hot {
			t.Fatalf("dropped after %d others", i)
		}
	}
	if c.Len() != maxCachedScripts || c.Find([]byte(cold.SHA1)) != nil {
		t.Errorf("%d scripts are cached, and the cold one is %v", c.Len(), c.Find([]byte(cold.SHA1)))
	}
}

func TestEvalNeverPushesOutALoadedScript(t *testing.T) {
	c := new(Cache).For("limited")
	source := func(i int) []byte { return fmt.Appendf(nil, "return %d", i) }
	_, _ = c.Load(source(0)) // which SCRIPT LOAD then makes last
	for i := range maxCachedScripts {
		_, _ = c.Lasting().Load(source(i))
	}
	for i := range 2 * maxCachedScripts {
		_, _ = c.Load(source(-1 - i))
	}
	for i := range maxCachedScripts {
		if c.FindSource(source(i)) == nil {
			t.Fatalf("script %d was dropped", i)
		}
	}
}

func TestAFloodDropsOnlyItsOwnersScripts(t *testing.T) {
	for padding, count := range map[int]int{0: 2 * maxCachedScripts, MaxSourceBytes / 2: 4 * maxCachedSourceBytes / MaxSourceBytes} {
		var c Cache
		modest := []Owner{"modest", Unlimited, Everyone}
		for i, owner := range modest {
			_, _ = c.For(owner).Load(fmt.Appendf(nil, "return '%d'", i))
		}
		for i := range 2 * count { // twice each, so that they count as used
			if _, err := c.For("greedy").Load(fmt.Appendf(nil, "return %d%*s", i/2, padding, "")); err != nil {
				t.Fatal(err)
			}
		}
		for i, owner := range modest {
			if c.For(owner).FindSource(fmt.Appendf(nil, "return '%d'", i)) == nil {
				t.Errorf("%d scripts pushed out that of %q", count, owner)
			}
		}
		if kept := c.For(Unlimited).Len(); kept > count/2+len(modest) {
			t.Errorf("%d of %d scripts are kept", kept, count)
		}
	}
}

// checkRun fails if the interpreter faults, or the reply is not well formed.
func checkRun(t *testing.T, s *Script, args ...string) {
	r := Request{Host: echoHost{}, Out: &resp.Writer{Proto: 3}, Steps: 200_000}
	for _, arg := range args {
		r.Args = append(r.Args, []byte(arg))
	}
	if s.Run(r) != nil {
		return
	}
	rest := r.Out.Buf
	for missing := 1; missing > 0; missing-- {
		e, after, ok := resp.CutElement(rest)
		if !ok || e.Kind == '-' && strings.HasPrefix(string(e.Text), "ERR fault in the Lua interpreter") {
			t.Fatalf("reply %q", r.Out.Buf)
		}
		rest, missing = after, missing+e.Len
	}
	if len(rest) > 0 {
		t.Fatalf("reply %q", r.Out.Buf)
	}
}

func FuzzScript(f *testing.F) {
	for _, source := range runaways {
		f.Add(source)
	}
	f.Add("#!lua flags=no-writes\nrepeat local x, y = ... until x or not y return {map = {a = -1}}")
	f.Fuzz(func(t *testing.T, source string) {
		if s, err := compile([]byte(source)); err == nil {
			checkRun(t, s)
		}
	})
}

func FuzzTextBuiltins(f *testing.F) {
	f.Add(`{"a":[1,"\u00e9"]}`, "^(%a+)[%d-]*%b{}%f[x]()%1$", "%1 %5.2f %q")
	var scripts []*Script
	for _, call := range []string{"cjson.encode(cjson.decode(a))", "cmsgpack.pack(cmsgpack.unpack(a))", "a:find(b)", "a:gsub(b, c)", "a:gmatch(b)()", "c:format(a, 1.5, b)", "tonumber(a)"} {
		s, err := compile([]byte("local a, b, c = unpack(ARGV) return {" + call + "}"))
		if err != nil {
			f.Fatal(err)
		}
		scripts = append(scripts, s)
	}
	f.Fuzz(func(t *testing.T, a, b, c string) {
		for _, s := range scripts {
			checkRun(t, s, a, b, c)
		}
	})
}

// BenchmarkStep shows how evenly steps are priced. Each should take about 15 ns or less.
func BenchmarkStep(b *testing.B) {
	for name, source := range runaways {
		b.Run(name, func(b *testing.B) {
			if _, err := runWith(b, source, Request{Steps: b.N}); err == nil {
				b.Fatal("it ended")
			}
		})
	}
}

func BenchmarkCompileLargest(b *testing.B) {
	source := []byte(strings.Repeat("do local x = f(1, 2) end ", MaxSourceBytes/25))
	for b.Loop() {
		if _, err := compile(source); err != nil {
			b.Fatal(err)
		}
	}
}
