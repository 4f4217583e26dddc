package command

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// matchesByRetrying is the plain way to match, which can take as long as the lengths' product.
func matchesByRetrying(pattern, name []byte) bool {
	if len(name) == 0 {
		return len(pattern) == 0 || string(pattern) == "*"
	}
	var afterStar, retry []byte
	for len(name) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			if pattern = pattern[1:]; len(pattern) == 0 {
				return true
			}
			afterStar, retry = pattern, name
		} else if rest, ok := matchByte(pattern, name[0]); ok {
			pattern, name = rest, name[1:]
		} else if afterStar != nil {
			retry = retry[1:]
			pattern, name = afterStar, retry
		} else {
			return false
		}
	}
	return len(bytes.TrimLeft(pattern, "*")) == 0
}

func TestGlobAgreesWithRetrying(t *testing.T) {
	dice, matched := rand.New(rand.NewPCG(1, 2)), 0
	text := func(alphabet string, n int) (b []byte) {
		for range n {
			b = append(b, alphabet[dice.IntN(len(alphabet))])
		}
		return b
	}
	for i := range 40_000 {
		pattern, name := text(`aab**?[]^-\`, dice.IntN(8)), text(`aab[]*\`, dice.IntN(6))
		if i%20 == 0 { // across the words of the state
			long := text("ab", 55+dice.IntN(80))
			pattern, name = append(long[:len(long):len(long)], pattern...), append(long, name...)
			pattern[dice.IntN(len(long))] = "*?a"[dice.IntN(3)]
		}
		got := compileGlob(pattern).matches(name)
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
