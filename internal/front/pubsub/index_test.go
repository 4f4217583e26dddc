package pubsub

import (
	"fmt"
	"testing"

	"example.com/baton/internal/storage/record"
)

func TestSkimSearchesNoNameThatWouldTakeTooLong(t *testing.T) {
	var x Index[int]
	for i := range 100 {
		x.Add(Topic{Pattern, fmt.Sprintf("*%d*", i)}, i)
	}
	for nameBytes, want := range map[int]int{1 << 10: 0, 64 << 10: 100} {
		m := &record.Message{Channel: make([]byte, nameBytes)}
		if got := len(x.Candidates(m).Skim(nil, m)); got != want {
			t.Errorf("a name of %d bytes is for %d patterns, want %d", nameBytes, got, want)
		}
	}
}
