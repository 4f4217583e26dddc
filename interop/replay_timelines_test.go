//go:build interop

package interop

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/testing/testcluster/wire"
)

// A replayedTimeline is a Redis stream as docs/streams.md has a consumer build it: the steps that are in force, by what they set.
type replayedTimeline map[string]string

func (r replayedTimeline) apply(step []string) {
	name := func(kind string, words int) string { return fmt.Sprintf("%s %q", kind, step[1:1+words]) }
	set := func(words int) { r[name(step[0], words)] = fmt.Sprintf("%q", step) }
	switch step[0] {
	case "head":
		set(0)
	case "entry", "group":
		set(1)
	case "consumer", "pending":
		set(2)
	case "delete":
		delete(r, name("entry", 1))
	case "dismiss":
		delete(r, name("consumer", 2))
	case "ack":
		delete(r, name("pending", 2))
	case "trim":
		maps.DeleteFunc(r, func(name, _ string) bool {
			id, isEntry := strings.CutPrefix(name, `entry ["`)
			return isEntry && slices.Compare(idNumbers(id), idNumbers(step[1])) <= 0
		})
	case "destroy":
		maps.DeleteFunc(r, func(name, _ string) bool {
			kind, rest, _ := strings.Cut(name, " ")
			return kind != "entry" && strings.HasPrefix(rest, fmt.Sprintf("[%q", step[1]))
		})
	default:
		panic(step[0])
	}
}

func idNumbers(id string) []uint64 {
	var ms, seq uint64
	_, _ = fmt.Sscanf(id, "%d-%d", &ms, &seq)
	return []uint64{ms, seq}
}

type replayedTimelines map[string]replayedTimeline

func (all replayedTimelines) apply(c changes.Change) {
	key := string(c.Key)
	if c.Op != changes.OpPatch && c.Op != changes.OpTouch {
		delete(all, key)
	}
	if c.Type != changes.TypeStream || c.Op == changes.OpExpire {
		return
	}
	if c.Op == changes.OpPut {
		all[key] = replayedTimeline{}
	}
	for _, step := range c.Steps {
		all[key].apply(strings.Split(string(bytes.Join(step, []byte{0})), "\x00"))
	}
}

// check compares them with the cluster's, to the millisecond.
func (all replayedTimelines) check(t *testing.T, c *wire.Cluster) {
	field := func(r commandtest.Reply, name string) commandtest.Reply {
		for pair := range slices.Chunk(r.Parts, 2) {
			if pair[0].Text == name {
				return pair[1]
			}
		}
		panic(name)
	}
	texts := func(words []string, parts ...commandtest.Reply) []string {
		for _, part := range parts {
			if words = append(words, part.Text); part.Kind == '_' {
				words[len(words)-1] = "-1"
			}
		}
		return words
	}
	for key, got := range all {
		full, want := wire.Dial(t, c.Active(key).Addr, 3).Call("XINFO", "STREAM", key, "FULL", "COUNT", "0"), replayedTimeline{}
		want.apply(texts([]string{"head"}, field(full, "last-generated-id"), field(full, "entries-added"), field(full, "max-deleted-entry-id")))
		for _, entry := range field(full, "entries").Parts {
			want.apply(texts([]string{"entry", entry.Parts[0].Text}, entry.Parts[1].Parts...))
		}
		for _, group := range field(full, "groups").Parts {
			name := field(group, "name").Text
			want.apply(texts([]string{"group", name}, field(group, "last-delivered-id"), field(group, "entries-read")))
			for _, consumer := range field(group, "consumers").Parts {
				want.apply(texts([]string{"consumer", name}, field(consumer, "name"), field(consumer, "seen-time"), field(consumer, "active-time")))
			}
			for _, pending := range field(group, "pending").Parts {
				want.apply(texts([]string{"pending", name}, pending.Parts...))
			}
		}
		if !maps.Equal(got, want) {
			t.Fatalf("the changes make %q\n\t%q, and it is\n\t%q", key, slices.Sorted(maps.Values(got)), slices.Sorted(maps.Values(want)))
		}
	}
}
