package script

import (
	"errors"
	"testing"
)

func TestAPlainSearchPaysForEachFalseStart(t *testing.T) {
	// A Thue-Morse string and its opposite have the same hash in any base, modulo 2^64.
	const source = `
		local a, b = "a", "b"
		for _ = 1, 11 do a, b = a .. b, b .. a end
		return a:rep(400):find(a:rep(200) .. b, 1, true)`
	if got, err := runWith(t, source, Request{Steps: 500_000}); !errors.Is(err, ErrOverBudget) {
		t.Errorf("comparing 80 MB gave %q, %v", got, err)
	}
}

func TestAPlainSearchOfRepetitiveTextEnds(t *testing.T) {
	const source = `local unit = "abcdefghijklmnopq" return unit:rep(1e6):find(unit:rep(5e5) .. "!", 1, true)`
	if got, err := runWith(t, source, Request{Steps: fullSteps}); got != "$-1|" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAPlainSearchFindsTheFirstMatchOfALongText(t *testing.T) {
	const source = `
		math.randomseed(1)
		for _ = 1, 200 do
			local s = ""
			for _ = 1, 8 do s = s .. ("a"):rep(math.random(0, 400)) .. "b" end
			local at, from = math.random(#s), math.random(50)
			local text, want = s:sub(at, at + math.random(0, 700)) .. ("a"):rep(math.random(0, 1))
			for i = #s, from, -1 do
				if s:sub(i, i + #text - 1) == text then want = i end
			end
			assert(s:find(text, from, true) == want)
		end
		return 1`
	if got, err := runWith(t, source, Request{Steps: fullSteps}); got != ":1|" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAPlainSearchOfUniformTextCostsNoMoreThanAnyOther(t *testing.T) {
	const source = `return ("0"):rep(1e6):find(("0"):rep(64) .. "1", 1, true)`
	if got, err := runWith(t, source, Request{Steps: 300_000}); got != "$-1|" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}
