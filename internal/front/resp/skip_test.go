package resp_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/baton/internal/front/resp"
)

func TestSkipEndsWhereTheRequestDoesHoweverItArrives(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		words := []string{"MSET"}
		for range 1 + random.IntN(5) {
			words = append(words, strings.Repeat("$1\r\n", random.IntN(40)))
		}
		var w resp.Writer
		w.Strings(words...)
		size, arrived := len(w.Buf), len("*2\r\n$4\r\nMSET")+random.IntN(4)
		w.Strings("PING")
		input := w.Buf
		var p resp.Parser
		_, n, err := p.Parse(input[:arrived])
		if name, _ := p.Name(input[:arrived]); n != 0 || err != nil || string(name) != "MSET" {
			t.Fatalf("seed %d: the start of the request is misread", seed)
		}
		taken := 0
		for done := false; !done; arrived = min(arrived+1+random.IntN(30), len(input)) {
			n, ended, err := p.Skip(input[taken:arrived])
			if taken, done = taken+n, ended; err != nil || p.Skipping() == done {
				t.Fatalf("seed %d: after %d bytes: %v", seed, taken, err)
			}
		}
		if args, _, _ := p.Parse(input[taken:]); taken != size || len(args) != 1 {
			t.Fatalf("seed %d: it skipped %d bytes of %d", seed, taken, size)
		}
	}
}

func TestSkipRefusesBadFraming(t *testing.T) {
	for _, bad := range []string{"x", "$-1\r\n", "$x", "$1\r\nab"} {
		var p resp.Parser
		if _, _, err := p.Skip([]byte("*2\r\n$1\r\na\r\n" + bad)); err == nil || p.Skipping() {
			t.Errorf("%q was taken", bad)
		}
	}
}
