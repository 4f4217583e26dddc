package resp

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// parseAll feeds input in pieces, moving the bytes each time, and describes the outcome.
func parseAll(limits Limits, input string, piece int) string {
	p := Parser{Limits: limits}
	var out strings.Builder
	var buf []byte
	for chunk := range slices.Chunk([]byte(input), piece) {
		for buf = slices.Concat(buf, chunk); ; {
			args, n, err := p.Parse(buf)
			if err != nil {
				return out.String() + strings.TrimPrefix(err.Error(), "ERR Protocol error: ")
			}
			if n == 0 {
				break
			}
			fmt.Fprintf(&out, "%q", args)
			buf = buf[n:]
		}
	}
	return out.String()
}

var requests = []struct {
	limits      Limits
	input, want string
}{
	{Default, "*2\r\n$3\r\nGET\r\n$0\r\n\r\n*1\r\n$4\r\na\r\nb\r\n", `["GET" ""]["a\r\nb"]`},
	{Default, "*0\r\n*-1\r\n\r\nPING\n", `[][][]["PING"]`},
	{Default, `set  "a\x41\n\q" 'it\'s\n' x"y z" ""` + "\r\n", `["set" "aA\nq" "it's\\n" "xy z" ""]`},
	{Default, "get \"a\r\n", "unbalanced quotes in request"},
	{Default, "get 'a'b\r\n", "unbalanced quotes in request"},
	{Default, "POST / HTTP/1.1\r\nHost: a\r\n\r\nSET k v\r\n", "this port speaks the Redis protocol, not HTTP"},
	{Default, "SET /k HTTP/1.0\r\n", "this port speaks the Redis protocol, not HTTP"},
	{Default, "PUT http://a/k HTTP/1.1\r\n", "this port speaks the Redis protocol, not HTTP"},
	{Default, "PRI * HTTP/2.0\r\n", "this port speaks the Redis protocol, not HTTP"},
	{Default, "host: a\r\n", "this port speaks the Redis protocol, not HTTP"},
	{Default, "SET version HTTP/1.1\r\n", `["SET" "version" "HTTP/1.1"]`},
	{Default, "PROXY TCP4 10.0.0.7 10.0.0.1 40000 6379\r\nGET k\r\n", string(errProxyHeader)},
	{Unauthenticated, "PROXY UNKNOWN\r\n", string(errProxyHeader)},
	{Default, "\x00\r\nQUIT\n\x21\x11\x00\x0c", string(errProxyHeader)},
	{Default, "GET PROXY\r\n", `["GET" "PROXY"]`},
	{Default, "*x\r\n", "invalid multibulk length"},
	{Default, "*01\r\n", "invalid multibulk length"},
	{Default, "*1048577\r\n", "invalid multibulk length"},
	{Default, "*" + strings.Repeat("9", 30), "invalid multibulk length"},
	{Default, "*1\r\n:1\r\n", "expected '$', got ':'"},
	{Default, "*1\r\n$-1\r\n", "invalid bulk length"},
	{Default, "*1\r\n$16777217\r\n", "invalid bulk length"},
	{Default, "*1\r\n$1\r\nabc", "invalid CRLF in request"},
	{Unauthenticated, "*11\r\n", "unauthenticated multibulk length"},
	{Unauthenticated, "*1\r\n$16385\r\n", "unauthenticated bulk length"},
	{Unauthenticated, "*2\r\n$16384\r\n" + strings.Repeat("x", 16384) + "\r\n$16384\r\n", "unauthenticated bulk length"},
	{Unauthenticated, strings.Repeat("x", 16384), "too big inline request"},
}

func TestParse(t *testing.T) {
	for _, c := range requests {
		for _, piece := range []int{1, 3, len(c.input)} {
			if got := parseAll(c.limits, c.input, piece); got != c.want {
				t.Errorf("%.40q in pieces of %d: got %s, want %s", c.input, piece, got, c.want)
			}
		}
	}
}

// Bytes that have been checked are spoilt, so a parser that went back to them would fail.
func TestParseResumesWhereItStopped(t *testing.T) {
	input := []byte("*3\r\n$1\r\na\r\n$1\r\nb\r\n$1\r\nc\r\n")
	var p Parser
	for _, buf := range [][]byte{input[:12], slices.Concat([]byte("*??????????"), input[11:20])} {
		if _, n, err := p.Parse(buf); n != 0 || err != nil {
			t.Fatalf("%q: got %d, %v", buf, n, err)
		}
	}
	if args, n, _ := p.Parse(input); n != len(input) || len(args) != 3 {
		t.Fatalf("got %q, %d", args, n)
	}
}

func FuzzParse(f *testing.F) {
	for _, c := range requests[:13] {
		f.Add(c.input, uint8(1))
	}
	f.Fuzz(func(t *testing.T, input string, piece uint8) {
		if whole, pieces := parseAll(Default, input, len(input)+1), parseAll(Default, input, int(piece)+1); whole != pieces {
			t.Fatalf("whole: %s; in pieces: %s", whole, pieces)
		}
	})
}

func TestWriter(t *testing.T) {
	for proto, want := range map[int]string{
		2: "+a  b|-ERR  |:-7|:1234|$-1|*-1|*2|*1|$3|1.5|:1|$2|hi|*2|$0||$1|x|",
		3: "+a  b|-ERR  |:-7|:1234|_|_|%1|~1|,1.5|#t|=6|txt:hi|*2|$0||$1|x|",
	} {
		w := Writer{Proto: proto}
		w.Simple("a\r\nb")
		w.Error("ERR \n")
		w.Int(-7)
		w.Int(1234)
		w.Null()
		w.NullArray()
		w.Map(1)
		w.Set(1)
		w.Double(1.5)
		w.Bool(true)
		w.Verbatim("hi")
		at := len(w.Buf)
		w.Bulk(nil)
		w.BulkString("x")
		w.InsertArray(at, 2)
		if got := strings.ReplaceAll(string(w.Buf), "\r\n", "|"); got != want {
			t.Errorf("RESP%d: got %s, want %s", proto, got, want)
		}
	}
}

func FuzzCutElement(f *testing.F) {
	f.Add([]byte("$3\r\na\r\n\r\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, rest, ok := CutElement(text); ok && len(rest) >= len(text) {
			t.Fatal("no progress")
		}
		var w Writer
		w.Error(string(text))
		w.Bulk(text)
		_, rest, _ := CutElement(w.Buf)
		if e, rest, ok := CutElement(rest); !ok || len(rest) > 0 || !bytes.Equal(e.Text, text) {
			t.Fatalf("text broke the framing of %q", w.Buf)
		}
	})
}

func FuzzParseInt(f *testing.F) {
	for _, s := range []string{"0", "-0", "+1", "01", "", "-", "9223372036854775807", "9223372036854775808", "-9223372036854775808"} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		want, err := strconv.ParseInt(s, 10, 64)
		canonical := err == nil && strconv.FormatInt(want, 10) == s
		if got, ok := ParseInt([]byte(s)); ok != canonical || ok && got != want {
			t.Fatalf("%q: got %d, %t", s, got, ok)
		}
	})
}

func TestAppendFloat(t *testing.T) {
	for _, want := range []string{"0", "-0", "3", "0.1", "-1.5", "0.000001", "1e-7", "1.2345e-4", "0.0012345678", "1e+20", "1000000000000000000", "1.5e+300", "1.23451234567e+4", "inf", "-inf"} {
		f, _ := strconv.ParseFloat(want, 64)
		if got := string(AppendFloat(nil, f)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	if got := string(AppendFloat(nil, math.NaN())); got != "nan" {
		t.Errorf("got %s, want nan", got)
	}
}

func TestSlot(t *testing.T) {
	for key, want := range map[string]int{"": 0, "123456789": 0x31c3, "foo": 12182, "a{foo}{b}": 12182, "{foo": 13308} {
		if got := Slot([]byte(key)); got != want {
			t.Errorf("%q: got %d, want %d", key, got, want)
		}
	}
	if key := []byte("{}{foo}"); Slot(key) != int(crc16(key)%16384) {
		t.Error("an empty tag was hashed")
	}
}

func TestTheChecksumOfAKeyOfAnyLengthIsThatOfItsBits(t *testing.T) {
	var key []byte
	var want uint16
	for i := range 100 {
		key = append(key, byte(i*i*7+129))
		want ^= uint16(key[i]) << 8
		for range 8 {
			want = want<<1 ^ want>>15*0x1021
		}
		if got := crc16(key); got != want {
			t.Fatalf("%d bytes: got %x, want %x", len(key), got, want)
		}
	}
}

func BenchmarkParseSet(b *testing.B) {
	var w Writer
	w.Strings("SET", strings.Repeat("k", 24), strings.Repeat("v", 256))
	var p Parser
	b.ReportAllocs()
	for b.Loop() {
		args, _, _ := p.Parse(w.Buf)
		Slot(args[1])
	}
}
