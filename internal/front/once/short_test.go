package once_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

type parsed struct {
	once.Header
	tag  string
	args [][]byte
	size int
}

func parseShort(in []byte) (p parsed) {
	tag, count, at := p.CutShort(in)
	if at == 0 || count < 0 {
		return parsed{}
	}
	p.tag, p.args = string(tag), make([][]byte, count)
	p.size = resp.CutShortStrings(in, at, p.args)
	return p
}

func parseInFull(in []byte, verb once.Verb) (p parsed) {
	args, size, _ := new(resp.Parser).Parse(in)
	if size == 0 || len(args) == 0 || string(args[0]) != verb.String() {
		return parsed{}
	}
	p.Verb = verb
	rest, ok := p.Cut(args)
	if !ok {
		return parsed{}
	}
	p.tag, p.args, p.size = strconv.FormatUint(p.Tag, 10), rest, size
	return p
}

func randomRequest(r *rand.Rand) []byte {
	number := func() uint64 { return r.Uint64() >> (1 + r.IntN(63)) }
	h := once.Header{
		Verb: []once.Verb{once.Read, once.Write, once.Peek, once.Mail}[r.IntN(4)], Tag: number(), Partition: int(number() & math.MaxInt32),
		Proto: 2 + r.IntN(2), ID: r.Uint64() >> (1 + r.IntN(12)), Number: number(), Floor: number(),
	}
	words := make([][]byte, 1+r.IntN(12))
	for i := range words {
		words[i] = []byte(strings.Repeat("7", r.IntN(resp.ShortBytes)>>r.IntN(14)>>r.IntN(14)))
	}
	return once.AppendCommand(h.Append(nil, 1+len(words)), words)
}

// It takes every short request, and of those that are damaged or cut off only what the full parser takes.
func TestTheShortParserAgreesWithTheFullOne(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		whole := randomRequest(r)
		for damage := range 30 {
			in := append(make([]byte, 0, len(whole)), whole...)
			for range min(damage, 1+damage%2) {
				in[r.IntN(min(len(in), 160))] = "0123456789$*\r\n-:/x"[r.IntN(18)]
			}
			if damage%10 == 9 {
				in = in[:r.IntN(len(in))]
			}
			got := parseShort(in)
			if (got.size != 0 || damage == 0) && (got.size == 0 || !reflect.DeepEqual(got, parseInFull(in, got.Verb))) {
				t.Fatalf("%.200q is read as %+v, but in full as %+v", in, got, parseInFull(in, got.Verb))
			}
		}
	}
}

func TestAppendDoneWritesWhatAppendDoes(t *testing.T) {
	for _, reply := range []string{"", "+OK\r\n", strings.Repeat("x", 1000)} {
		got, want := once.AppendDone(nil, []byte("120"), []byte(reply)), once.Answer{Tag: 120, Bytes: []byte(reply)}.Append(nil)
		if string(got) != string(want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
