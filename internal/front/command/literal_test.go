package command

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestLongestLiteral(t *testing.T) {
	for pattern, want := range map[string]string{"*a12?b*": "a12", `a[bcde]fg\*h`: "fg", "*": "", "[abc": "", "news": "news"} {
		if got := longestLiteral([]byte(pattern)); string(got) != want {
			t.Errorf("%q gives %q, want %q", pattern, got, want)
		}
	}
}

func TestALongNameMatchesAsAShortOneDoes(t *testing.T) {
	dice, matched := rand.New(rand.NewPCG(3, 4)), 0
	text := func(alphabet string, n int) (b []byte) {
		for range n {
			b = append(b, alphabet[dice.IntN(len(alphabet))])
		}
		return b
	}
	for range 20_000 {
		pattern := append([]byte("*"), text(`aab**?[]^-\`, dice.IntN(8))...)
		name := append(bytes.Repeat([]byte("z"), 300), text(`aab[]*\`, dice.IntN(6))...)
		got := Matcher(pattern)(name)
		if got != matchesByRetrying(pattern, name) {
			t.Fatalf("%q on %q: got %t", pattern, name[300:], got)
		}
		if got {
			matched++
		}
	}
	if matched < 1000 {
		t.Errorf("only %d names matched", matched)
	}
}
