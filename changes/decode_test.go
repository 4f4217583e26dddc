package changes

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"example.com/baton/client"
)

// sampleRead is written out from docs/streams.md, independently of the fake cluster.
var sampleRead = strings.ReplaceAll("*2 *5 :7 $7 changes $16 00000002000000ab :12 *3 "+
	"*8 :10 $3 put $1 k $6 string $0  :1700000000999 :1700000000000 :0 "+
	"*8 :11 +patch $1 h $4 hash *4 $1 a $1 1 $1 b $-1 :0 :5 :0 "+
	"*8 :12 $5 patch $1 l $4 list *3 :4 :2 $1 x :0 :5 :1 "+
	"*5 :7 $3 end $16 00000002000000ab :12 $10 lost-lease ", " ", "\r\n")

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
	reply := "*1 *5 :7 $7 changes $16 00000002000000ab :2 *2 " +
		"*8 :1 $9 overwrite $1 s $6 string *2 :9 $2 xy :0 :5 :0 *8 :2 $3 cut $1 z $4 zset *2 :4 :70 :0 :5 :1 "
	want := []Change{
		{Seq: 1, Op: OpOverwrite, Type: TypeString, Key: []byte("s"), Index: 9, Value: []byte("xy"), TimeMs: 5},
		{Seq: 2, Op: OpCut, Type: TypeZSet, Key: []byte("z"), Index: 4, Remove: 70, TimeMs: 5, Last: true},
	}
	if got, err := decode(strings.NewReader(strings.ReplaceAll(reply, " ", "\r\n"))); err != nil || !reflect.DeepEqual(got[0].Changes, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func putsReply(events, changes, valueBytes int) []byte {
	b := fmt.Appendf(nil, "*%d\r\n", events)
	for p := range events {
		b = fmt.Appendf(b, "*5\r\n:%d\r\n$7\r\nchanges\r\n$16\r\n00000002000000ab\r\n:1000000\r\n*%d\r\n", p, changes)
		for i := range changes {
			b = fmt.Appendf(b, "*8\r\n:%d\r\n$3\r\nput\r\n$24\r\n%024d\r\n$6\r\nstring\r\n$%d\r\n%s\r\n:1700000000999\r\n:1700000000000\r\n:1\r\n",
				1000000+i, i, valueBytes, bytes.Repeat([]byte{byte(i)}, valueBytes))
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
