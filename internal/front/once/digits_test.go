package once_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"example.com/baton/internal/front/once"
)

func TestNumbersOfEveryLengthAreWrittenAndRead(t *testing.T) {
	check := func(n uint64) {
		t.Helper()
		digits := strconv.FormatUint(n, 10)
		if got, want := once.AppendNumber([]byte("x"), n), fmt.Sprintf("x$%d\r\n%s\r\n", len(digits), digits); string(got) != want {
			t.Fatalf("%d is written as %q", n, got)
		}
		sent := once.Answer{Tag: n, Bytes: make([]byte, n%1200)}
		text := sent.Append(nil)
		var got once.Answer
		if size, err := got.Cut(text); size != len(text) || err != nil || got.Tag != n || len(got.Bytes) != len(sent.Bytes) {
			t.Fatalf("%.40q is read as tag %d and %d bytes, of %d: %v", text, got.Tag, len(got.Bytes), size, err)
		}
		if size, err := got.Cut(text[:n%uint64(len(text))]); size != 0 || err != nil {
			t.Fatalf("a part of %.40q gives %d and %v", text, size, err)
		}
	}
	for n := uint64(1); n < 1<<63; n *= 10 {
		check(n - 1)
		check(n)
	}
	if got := once.AppendNumber(nil, math.MaxUint64); string(got) != "$20\r\n18446744073709551615\r\n" {
		t.Errorf("the highest is written as %q", got)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 50_000 {
		check(random.Uint64() >> (1 + random.IntN(63)))
	}
}
