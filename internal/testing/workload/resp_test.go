package workload

import (
	"bufio"
	"bytes"
	"reflect"
	"strings"
	"testing"

	"example.com/baton/internal/testing/check"
)

const everyKind = "*7\r\n+OK\r\n-MOVED 1 a:1\r\n:-3\r\n$4\r\na\r\nb\r\n$-1\r\n*-1\r\n*0\r\n"

func TestReadReply(t *testing.T) {
	got, err := readReply(bufio.NewReader(strings.NewReader(everyKind)), 0)
	want := []any{"OK", check.Error{Text: "MOVED 1 a:1"}, int64(-3), "a\r\nb", nil, nil, []any{}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %#v, %v", got, err)
	}
	for _, bad := range []string{"\n", "+OK\n", "$1\r\nabc", "$-2\r\n", "%1\r\n", "$99999999999\r\n", strings.Repeat("*1\r\n", 20) + ":1\r\n"} {
		if got, err := readReply(bufio.NewReader(strings.NewReader(bad)), 0); err == nil {
			t.Errorf("%q gave %#v", bad, got)
		}
	}
}

// FuzzReadReply also requires that a reply cut short is never taken for a whole one.
func FuzzReadReply(f *testing.F) {
	f.Add([]byte(everyKind))
	f.Fuzz(func(t *testing.T, data []byte) {
		source := bytes.NewReader(data)
		r := bufio.NewReader(source)
		if _, err := readReply(r, 0); err == nil {
			short := data[:len(data)-source.Len()-r.Buffered()-1]
			if got, err := readReply(bufio.NewReader(bytes.NewReader(short)), 0); err == nil {
				t.Errorf("%q gave %#v", short, got)
			}
		}
	})
}
