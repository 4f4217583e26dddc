package resp

import (
	"fmt"
	"testing"
)

func FuzzParseNextAgreesWithParse(f *testing.F) {
	const get = "*2\r\n$3\r\nGET\r\n$1\r\nk\r\n"
	for _, seed := range []string{get, "*0\r\n", "*-1\r\n", "PING\r\n", "*1\r\n+x\r\n", "*11\r\n", "*1\r\n$99999\r\n", "*1\r\n$1\r\nxy\r\n"} {
		for end := range len(seed) + 1 {
			f.Add([]byte(seed[:end]))
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		alone, p := Parser{Limits: Unauthenticated}, Parser{Limits: Unauthenticated}
		want, wantSize, wantErr := alone.Parse(input)
		first, _, _ := p.Parse([]byte(get))
		got, size := p.ParseNext(input)
		if !alone.Inline() && (size != wantSize || size > 0 && fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want)) || alone.Inline() && size != 0 {
			t.Fatalf("got %q in %d bytes, want %q in %d", got, size, want, wantSize)
		}
		if fmt.Sprintf("%s", first) != "[GET k]" {
			t.Fatalf("the first request has become %q", first)
		}
		if _, size, err := p.Parse(input); size != wantSize || fmt.Sprint(err) != fmt.Sprint(wantErr) || p.Needs() != alone.Needs() {
			t.Fatalf("then Parse gives %d and %v, want %d and %v", size, err, wantSize, wantErr)
		}
	})
}
