package pubsub

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestFindSubscribeMissesNoneInInputThatComesInParts(t *testing.T) {
	random, parts := rand.New(rand.NewPCG(1, 2)), []string{"s", "SUB", "sub", "scri", "SCRIBE", "be", "e", "\r\n", "x"}
	for range 10_000 {
		text, searched := "", 0
		for range 12 {
			text += parts[random.IntN(len(parts))]
			at, found := findSubscribe([]byte(text[searched:]))
			searched += at
			if want := strings.Index(strings.ToLower(text), subscribe); found != (want >= 0) || found && searched != want {
				t.Fatalf("in %q: got %d and %v, want %d", text, searched, found, want)
			}
		}
	}
}
