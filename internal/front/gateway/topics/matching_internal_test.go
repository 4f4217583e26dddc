package topics

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/storage/record"
)

func TestALongChannelIsMatchedInManyTurns(t *testing.T) {
	const patterns, mostInATurn = 200, 8
	l := &listener{nodes: &link.Nodes{Thread: &base.Thread{}}}
	m := &record.Message{Channel: append(bytes.Repeat([]byte("a"), 64<<10), "7z"...)}
	l.index.Add(pubsub.Topic{Name: string(m.Channel)}, subscription{})
	for i := range patterns {
		l.index.Add(pubsub.Topic{Kind: pubsub.Pattern, Name: fmt.Sprintf("*[b%d]z*", i)}, subscription{})
	}
	turns := 0
	for matched := false; !matched; turns++ {
		l.nodes.Now++
		matched = l.match(m)
	}
	if turns < patterns/mostInATurn {
		t.Errorf("it took %d turns", turns)
	}
	if want := l.index.Candidates(m).Match(nil, m); len(want) < 20 || !slices.Equal(l.entries, want) {
		t.Errorf("it found %d topics of %d", len(l.entries), len(want))
	}
}
