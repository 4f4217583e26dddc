package once_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

func TestRequestsReadBackAsWritten(t *testing.T) {
	set := [][]byte{[]byte("SET"), []byte("k"), nil}
	for want, h := range map[string]once.Header{
		"[ONCE.OPEN 1 2 3 SET k ]":          {Verb: once.Open, Tag: 1, Partition: 2},
		"[ONCE.WRITE 1 2 3 4 6 5 3 SET k ]": {Verb: once.Write, Tag: 1, Partition: 2, Proto: 3, ID: 4, Number: 6, Floor: 5},
		"[ONCE.READ 1 0 2 3 SET k ]":        {Verb: once.Read, Tag: 1, Proto: 2},
		"[ONCE.WATCH 1 2 9 3 SET k ]":       {Verb: once.Watch, Tag: 1, Partition: 2, Name: 9},
		"[ONCE.UNWATCH 1 2 3 SET k ]":       {Verb: once.Unwatch, Tag: 1, Partition: 2},
	} {
		args, _, err := new(resp.Parser).Parse(once.AppendCommand(h.Append(nil, 1+len(set)), set))
		if got := fmt.Sprintf("%s", args); got != want || err != nil {
			t.Fatalf("got %s, want %s: %v", got, want, err)
		}
		back := once.Header{Verb: h.Verb}
		rest, ok := back.Cut(args)
		command, rest, whole := once.CutCommand(rest)
		if !ok || !whole || back != h || len(command) != len(set) || len(rest) != 0 {
			t.Errorf("%s read back as %+v and %s", want, back, command)
		}
	}
}

func TestMalformedRequestsAreNoticed(t *testing.T) {
	for _, request := range []string{"1 2", "1 2 4 1 GET", "-1 2 2 1 GET", "x 2 2 1 GET", "1 2 2", "1 2 2 0", "1 2 2 3 GET k", "1 2 2 x GET"} {
		h := once.Header{Verb: once.Read}
		if rest, ok := h.Cut(bytes.Fields([]byte("ONCE.READ " + request))); ok {
			if _, _, ok := once.CutCommand(rest); ok {
				t.Errorf("%q was accepted", request)
			}
		}
	}
}

func TestAnAnswerIsReadOnlyOnceItIsWhole(t *testing.T) {
	var got once.Answer
	for _, want := range []once.Answer{
		{Tag: 1 << 62, Status: once.Retry, Bytes: []byte("MOVED 1 a:1\r\n")},
		{Tag: 1 << 62, Status: once.Done, Bytes: []byte(":1\r\n")},
		{Tag: 70, Status: once.Done, Bytes: []byte("$5\r\nhello\r\n")},
		{Status: once.Done, Bytes: []byte{}},
	} {
		b := want.Append(nil)
		for i := range b {
			if n, err := got.Cut(b[:i]); n != 0 || err != nil {
				t.Errorf("%q gave %d, %v", b[:i], n, err)
			}
		}
		if n, err := got.Cut(want.Append(b)); n != len(b) || err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v in %d bytes: %v", got, n, err)
		}
	}
	for _, other := range []string{"+", ">2\r\n", "*2\r\n", "*3\r\n$", "*3\r\n:1\r\n:2\r\n:3\r\n"} {
		if _, err := got.Cut([]byte(other)); !errors.Is(err, once.ErrNotAnswer) {
			t.Errorf("%q gave %v", other, err)
		}
	}
}

func TestNumbersOfEveryLengthAreArguments(t *testing.T) {
	for n := uint64(1); n < 1<<63; n *= 10 {
		for _, n := range []uint64{n - 1, n} {
			digits := fmt.Sprint(n)
			if got, want := string(once.AppendNumber([]byte("x"), n)), fmt.Sprintf("x$%d\r\n%s\r\n", len(digits), digits); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}
	}
}
