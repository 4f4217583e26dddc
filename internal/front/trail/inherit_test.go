package trail_test

import (
	"bytes"
	"reflect"
	"testing"

	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/front/trail/trailtest"
)

func TestATrailThatIsInheritedLeavesTheSameRemains(t *testing.T) {
	const read, written = 100, 7
	memory, _ := trail.Create(trailtest.File{}, 4)
	for _, size := range []int{10, 11, 600 << 10} {
		left := &trail.Remains{
			State: []byte("state"), Input: []byte("LPOP a\r\nGET b\r\nBLPOP c 0\r\n"), Written: 9, WaitsSinceMs: 5,
			Replies:   map[uint64][]byte{0: bytes.Repeat([]byte("x"), size), 8: []byte("_\r\n")},
			BlockedMs: map[uint64]int64{15: 4}, Unanswered: map[uint64]trail.Number{},
			Mailed: map[uint64]trail.Mailed{3: {Partition: 2, Answer: []byte("receipt")}}, Unsettled: true, RestOfPush: []byte("x\r\n"),
		}
		if size != 10 {
			left.Refuses, left.RefusesAt, left.Ends = true, 15, size == 11
		}
		heir := memory.NewTrail(nil, read, written)
		heir.Inherit(left)
		if got := memory.Remains(heir.Slot, read, written); !reflect.DeepEqual(got, left) {
			t.Errorf("with a reply of %d bytes, got %.20v", size, got)
		}
		heir.Forget(heir.Mark(len(left.Input)).Input + 8)
		if got := memory.Remains(heir.Slot, read, written).Replies; len(got) != 1 || got[0] == nil {
			t.Errorf("after one was forgotten, the replies are %.20v", got)
		}
	}
}
