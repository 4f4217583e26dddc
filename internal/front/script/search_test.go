package script

import (
	"errors"
	"testing"
)

func TestAPlainSearchPaysForEachFalseStart(t *testing.T) {
	const source = `local unit = "abcdefghijklmnopq" return unit:rep(20000):find(unit:rep(10000) .. "!", 1, true)`
	if got, err := runWith(t, source, Request{Steps: 500_000}); !errors.Is(err, ErrOverBudget) {
		t.Errorf("comparing 1.7 GB gave %q, %v", got, err)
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
