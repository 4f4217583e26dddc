package trail_test

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"

	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/front/trail/trailtest"
)

// The gateway after a crash may be of another release, so the sample must never change.
const samplePath = "testdata/version4.json"

// sample is a file, as the sizes of its parts and their blocks that are not all zeros.
type sample map[uint64]samplePart

type samplePart struct {
	Bytes  int
	Blocks map[int][]byte
}

func sampleOf(file trailtest.File) sample {
	s := sample{}
	for offset, part := range file {
		s[offset] = samplePart{len(part), map[int][]byte{}}
		for at, zeros := 0, make([]byte, 64); at < len(part); at += len(zeros) {
			if block := part[at:][:len(zeros)]; !bytes.Equal(block, zeros) {
				s[offset].Blocks[at] = block
			}
		}
	}
	return s
}

func keptSample(t *testing.T) (s sample) {
	text, err := os.ReadFile(samplePath)
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

const sampleInput, sampleRead, sampleWritten = "LPOP a\r\nGET b\r\nBLPOP c 0\r\nEXEC\r\n", 100, 50

var (
	sampleNumber = trail.Number{Partition: 3, ID: 4, Number: 5, Floor: 2, Across: true, Try: true, Pops: true}
	sampleReply  = append([]byte("long"), make([]byte, 300<<10)...) // which spills
)

func TestTrailsAreWrittenAsEarlierReleasesReadThem(t *testing.T) {
	file := trailtest.File{}
	memory, _ := trail.Create(file, 2)
	memory.KeepScript(trail.Script{Owner: "ada", Lasting: true, Source: []byte("return 1")})
	memory.NewTrail(nil, 0, 0)
	c := memory.NewTrail(nil, sampleRead, sampleWritten)
	const refused, last = "SET a 1\r\nSET a 2\r\n", "SET a 3\r\n"
	c.MaySpill = true
	c.Begin([]byte("state"), trail.Prelude{ReplyBytes: 2}, []byte(sampleInput+refused+last+"junk"))
	first := c.Mark(len(sampleInput + refused + last + "junk")).Input
	c.Waits(7)
	c.Unsettled(true)
	c.Replied(first, sampleReply)
	c.Replied(first+8, []byte("_\r\n"))
	c.Forget(first + 8)
	c.Blocked(first+15, 6)
	c.Numbered(first+15, sampleNumber)
	c.Mailed(first+26, trail.Mailed{Partition: 1, Answer: []byte("receipt")})
	c.Pushed(0, []byte(">push"))
	c.Refuse(len(refused + last + "junk"))
	c.Skipped(2, len(last+"junk"))
	c.EndInput(len("junk"))
	if !reflect.DeepEqual(sampleOf(file), keptSample(t)) {
		t.Errorf("the layout is not that of %s", samplePath)
	}
}

func TestTrailsOfEarlierReleasesAreRead(t *testing.T) {
	file := trailtest.File{}
	for offset, part := range keptSample(t) {
		file[offset] = make([]byte, part.Bytes)
		for at, block := range part.Blocks {
			copy(file[offset][at:], block)
		}
	}
	memory, err := trail.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	want := &trail.Remains{
		State: []byte("state"), Input: []byte(sampleInput + strings.Repeat("x\n", 2) + "SET a 3\r\n"), Written: 2, WaitsSinceMs: 7,
		Replies: map[uint64][]byte{0: sampleReply}, BlockedMs: map[uint64]int64{15: 6}, Unanswered: map[uint64]trail.Number{15: sampleNumber},
		Mailed: map[uint64]trail.Mailed{26: {Partition: 1, Answer: []byte("receipt")}}, RestOfPush: []byte(">push"),
		Unsettled: true, Refuses: true, RefusesAt: uint64(len(sampleInput)), Ends: true,
	}
	if got := memory.Remains(1, sampleRead+1000, sampleWritten); !reflect.DeepEqual(got, want) {
		t.Errorf("got %.40v", got)
	}
	if got := memory.LeftScripts(); !reflect.DeepEqual(got, []trail.Script{{Owner: "ada", Lasting: true, Source: []byte("return 1")}}) {
		t.Errorf("the scripts are %v", got)
	}
}
