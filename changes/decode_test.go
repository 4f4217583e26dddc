package changes

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"example.com/baton/client"
)

// packedChange is written out from docs/streams.md, independently of the fake cluster. Kinds is the op, the type and last.
func packedChange(seq, deadline, time uint64, kinds, key, value string) string {
	header, _ := binary.Append(nil, binary.LittleEndian, struct {
		Seq, Deadline, Time uint64
		KeyBytes            uint32
	}{seq, deadline, time, uint32(len(key))})
	text := string(header) + kinds + key + value
	return fmt.Sprintf("$%d\r\n%s\r\n", len(text), text)
}

func lines(words string) string { return strings.ReplaceAll(words, " ", "\r\n") }

var sampleRead = lines("*2 *5 :7 $7 changes $16 00000002000000ab :12 *3 ") +
	packedChange(10, 1700000000999, 1700000000000, "\x00\x01\x00", "k", "") +
	packedChange(11, 0, 5, "\x01\x02\x00", "h", "\x01a\x021\x01b\x00") +
	packedChange(12, 0, 5, "\x01\x05\x01", "l", "\x04\x02\x01x") +
	lines("*5 :7 $3 end $16 00000002000000ab :12 $10 lost-lease ")

func decode(src io.Reader) ([]Event, error) {
	d := decoder{Reader: client.NewReader(src, "a:1")}
	events := d.events()
	return events, d.Err()
}

func TestDecodeDocumentedReply(t *testing.T) {
	want := []Event{
		{Partition: 7, Branch: 0x2000000ab, Seq: 12, Changes: []Change{
			{Seq: 10, Type: TypeString, Key: []byte("k"), Value: []byte{}, DeadlineMs: 1700000000999, TimeMs: 1700000000000},
			{Seq: 11, Op: OpPatch, Type: TypeHash, Key: []byte("h"), Members: []Member{{[]byte("a"), []byte("1")}, {[]byte("b"), nil}}, TimeMs: 5},
			{Seq: 12, Op: OpPatch, Type: TypeList, Key: []byte("l"), Index: 4, Remove: 2, Elements: [][]byte{[]byte("x")}, TimeMs: 5, Last: true},
		}},
		{Partition: 7, Kind: KindEnd, Branch: 0x2000000ab, Seq: 12, Reason: LostLease},
	}
	if got, err := decode(strings.NewReader(sampleRead)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	// A cut connection must be retried, so it must not pass for a malformed reply.
	for cut := range len(sampleRead) {
		if _, err := decode(strings.NewReader(sampleRead[:cut])); !errors.Is(err, io.EOF) {
			t.Fatalf("cut at %d: got %v", cut, err)
		}
	}
}

func TestDecodeLaterOps(t *testing.T) {
	reply := lines("*1 *5 :7 $7 changes $16 00000002000000ab :2 *2 ") +
		packedChange(1, 0, 5, "\x06\x01\x00", "s", "\x09xy") + packedChange(2, 0, 5, "\x07\x04\x01", "z", "\x04\x46")
	want := []Change{
		{Seq: 1, Op: OpOverwrite, Type: TypeString, Key: []byte("s"), Index: 9, Value: []byte("xy"), TimeMs: 5},
		{Seq: 2, Op: OpCut, Type: TypeZSet, Key: []byte("z"), Index: 4, Remove: 70, TimeMs: 5, Last: true},
	}
	if got, err := decode(strings.NewReader(reply)); err != nil || !reflect.DeepEqual(got[0].Changes, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAPatchThatAddsNothingHasAnEmptyValueAndNotNone(t *testing.T) {
	reply := lines("*1 *5 :7 $7 changes $16 00000002000000ab :3 *3 ") + packedChange(1, 0, 5, "\x01\x05\x00", "l", "\x00\x01") +
		packedChange(2, 0, 5, "\x01\x02\x00", "h", "") + packedChange(3, 0, 5, "\x03\x00\x00", "h", "")
	want := []Change{
		{Seq: 1, Op: OpPatch, Type: TypeList, Key: []byte("l"), Remove: 1, Elements: [][]byte{}, TimeMs: 5},
		{Seq: 2, Op: OpPatch, Type: TypeHash, Key: []byte("h"), Members: []Member{}, TimeMs: 5},
		{Seq: 3, Op: OpDelete, Key: []byte("h"), TimeMs: 5},
	}
	if got, err := decode(strings.NewReader(reply)); err != nil || !reflect.DeepEqual(got[0].Changes, want) {
		t.Errorf("got %#v, %v", got, err)
	}
}

func TestAMalformedChangeIsRefused(t *testing.T) {
	for name, change := range map[string]string{
		"no header":        lines("$2 ab "),
		"an unknown op":    packedChange(1, 0, 0, "\x20\x01\x01", "k", ""),
		"an unknown type":  packedChange(1, 0, 0, "\x00\x20\x01", "k", ""),
		"a short key":      strings.Replace(packedChange(1, 0, 0, "\x00\x01\x02", "kk", ""), "\x02", "\x03", 1),
		"a short member":   packedChange(1, 0, 0, "\x00\x02\x01", "k", "\x01a\x05xy"),
		"a lone name":      packedChange(1, 0, 0, "\x00\x02\x01", "k", "\x01a"),
		"a patch's splice": packedChange(1, 0, 0, "\x01\x05\x01", "k", "\x01"),
	} {
		_, err := decode(strings.NewReader(lines("*1 *5 :7 $7 changes $16 00000002000000ab :1 *1 ") + change))
		if _, ok := errors.AsType[*ProtocolError](err); !ok {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func putsReply(events, changes, valueBytes int) []byte {
	b := fmt.Appendf(nil, "*%d\r\n", events)
	for p := range events {
		b = fmt.Appendf(b, "*5\r\n:%d\r\n$7\r\nchanges\r\n$16\r\n00000002000000ab\r\n:1000000\r\n*%d\r\n", p, changes)
		for i := range changes {
			value := bytes.Repeat([]byte{byte(i)}, valueBytes)
			b = append(b, packedChange(uint64(1000000+i), 1700000000999, 1700000000000, "\x00\x01\x01", fmt.Sprintf("%024d", i), string(value))...)
		}
	}
	return b
}

func TestDecodeAcrossChunks(t *testing.T) {
	const chunkBytes = 128 << 10 // what a Reader allocates at a time
	for _, size := range []int{1000, chunkBytes, 5*chunkBytes + 1} {
		count := 4*chunkBytes/size + 2
		events, err := decode(bytes.NewReader(putsReply(1, count, size)))
		if err != nil || len(events[0].Changes) != count {
			t.Fatal(size, err)
		}
		for i, c := range events[0].Changes {
			if !bytes.Equal(c.Value, bytes.Repeat([]byte{byte(i)}, size)) {
				t.Fatalf("value %d of %d bytes is damaged", i, size)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(sampleRead))
	f.Add([]byte("*1\r\n*5\r\n:0\r\n$2000000000\r\n"))
	f.Add([]byte("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$0\r\n\r\n:7000\r\n"))
	f.Add([]byte("*2\r\n+log\r\n*1\r\n*2\r\n+00000002000000ab\r\n:-4\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		whole, err1 := decode(bytes.NewReader(data))
		trickled, err2 := decode(iotest.OneByteReader(bytes.NewReader(data)))
		if (err1 == nil) != (err2 == nil) || err1 == nil && !reflect.DeepEqual(whole, trickled) {
			t.Fatalf("whole: %v, %v; byte by byte: %v, %v", whole, err1, trickled, err2)
		}
		reply := client.NewReader(bytes.NewReader(data), "a:1").Value()
		fieldsOf(reply).log()
		if whole, err := client.ParseNews(client.Question{}, reply, "a:1", 4); err == nil && len(whole.Actives) != 4 {
			t.Fatal(whole)
		}
		client.MovedTo(&ServerError{Addr: "a:1", Message: "MOVED " + string(data)})
	})
}

func FuzzPosition(f *testing.F) {
	f.Add("00000000000000aa/snapshot")
	f.Add("00000000000000aa/0000000200000001:9/0000000100000001:0/0000000200000001:4")
	f.Fuzz(func(t *testing.T, text string) {
		var first, second Position
		if first.UnmarshalText([]byte(text)) != nil {
			return
		}
		if err := second.UnmarshalText([]byte(first.String())); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%v came back as %v, %v", first, second, err)
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	for _, shape := range [][3]int{{16, 170, 256}, {256, 1, 256}, {16, 500, 16}} {
		b.Run(fmt.Sprintf("events=%d/changes=%d/value=%d", shape[0], shape[1], shape[2]), func(b *testing.B) {
			reply, src := putsReply(shape[0], shape[1], shape[2]), &bytes.Reader{}
			d := decoder{Reader: client.NewReader(src, "a:1")}
			b.SetBytes(int64(len(reply)))
			b.ReportAllocs()
			for b.Loop() {
				src.Reset(reply)
				if d.events(); d.Err() != nil {
					b.Fatal(d.Err())
				}
			}
		})
	}
}
