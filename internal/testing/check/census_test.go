package check

import "testing"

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
		if got := mayBeHidden(append(c.versions, version{unknown: true})); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
