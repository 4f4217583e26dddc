package check

import (
	"testing"
	"time"
)

func TestASweepMayHideAHashOnlyIfNoFieldLivesOn(t *testing.T) {
	hash := func(deadline int64, items ...string) version {
		return version{entry: entry{key: "h", kind: "hash", items: items}.withDeadline("a", deadline)}
	}
	due, joined := hash(5, "a", "1"), hash(5, "a", "1", "b", "2")
	for name, c := range map[string]struct {
		versions []version
		want     bool
	}{
		"its field expires":             {[]version{due, {byExpiry: true}}, true},
		"it does after another is set":  {[]version{due, joined, hash(0, "b", "2")}, true},
		"it is renewed":                 {[]version{due, hash(9, "a", "1")}, false},
		"it is kept after another is":   {[]version{due, joined, hash(0, "a", "1", "b", "2")}, false},
		"another field has no deadline": {[]version{joined, {}}, false},
	} {
		if got := mayBeHidden(append(c.versions, version{unknown: true}), func(int64) bool { return true }); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}

func TestASweepMayHideAKeyOnlyOnceItCanBeDue(t *testing.T) {
	const second = int64(time.Second)
	hash := entry{key: "h", kind: "hash", items: []string{"a", "1"}}
	for _, e := range []entry{{key: "k", kind: "string", items: []string{"v"}, deadline: 7000}, hash.withDeadline("a", 7000)} {
		versions := []version{{entry: e, from: second, timeMs: 5000}, {}, {unknown: true}}
		dueFrom := new(checker).dateDeadlines(versions)
		for at, want := range map[int64]bool{3*second - 1: false, 3 * second: true} {
			if got := mayBeHidden(versions, func(deadline int64) bool { return dueFrom[deadline] <= at }); got != want {
				t.Errorf("%s at %v: got %t", e.key, time.Duration(at), got)
			}
		}
	}
}
