package command

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAPatternWithOneStarMatchesALongNameByItsEnds(t *testing.T) {
	dice, matched := rand.New(rand.NewPCG(5, 6)), 0
	text := func(alphabet string, most int) (b []byte) {
		for range dice.IntN(most + 1) {
			b = append(b, alphabet[dice.IntN(len(alphabet))])
		}
		return b
	}
	for range 20_000 {
		pattern := slices.Concat(text(`aab??[]^\`, 3), text("*", 1), text(`aab??[]^\`, 3))
		name := slices.Concat(text(`ab*`, 3), bytes.Repeat([]byte("a"), 300), text(`ab*`, 3))
		got := Matcher(pattern)(name)
		if got != matchesByRetrying(pattern, name) {
			t.Fatalf("%q on %q: got %t", pattern, name, got)
		}
		if got {
			matched++
		}
	}
	if matched < 1000 {
		t.Errorf("only %d names matched", matched)
	}
}
