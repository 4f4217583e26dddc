package resp_test

import (
	"strings"
	"testing"

	"example.com/baton/internal/front/resp"
)

// An append that finds no room copies the whole reply in one step, which the runtime cannot interrupt.
func TestALongReplyIsGrownBeforeAnAppendWouldCopyIt(t *testing.T) {
	for _, length := range []int{1, 1000, 20_000} {
		text := strings.Repeat("x", length)
		for w := (resp.Writer{}); len(w.Buf) < 8<<20; {
			w.Bulk([]byte(text))
			if w.BulkString(text); len(w.Buf) > 1<<20 && cap(w.Buf)-len(w.Buf) < 64 {
				t.Fatalf("with strings of %d, a reply of %d bytes has room for %d", length, len(w.Buf), cap(w.Buf))
			}
		}
	}
}
