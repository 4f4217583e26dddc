package client

import (
	"slices"
	"testing"
	"time"
)

func TestWhichNewsIsBelieved(t *testing.T) {
	now := time.Now()
	m := NewMap(2)
	hear := func(why string, since, version uint64, actives map[int]string, want ...string) {
		t.Helper()
		now = now.Add(time.Millisecond)
		m.Learn(News{Question: Question{since, now}, Version: version, Actives: actives})
		if got := []string{m.Active(0), m.Active(1)}; !slices.Equal(got, want) {
			t.Errorf("after %s, the actives are %v, want %v", why, got, want)
		}
	}
	hear("the first map", 0, 5, map[int]string{0: "a", 1: "b"}, "a", "b")
	hear("a change", 5, 9, map[int]string{0: "c"}, "c", "b")
	hear("an older change", 5, 7, map[int]string{0: "a"}, "c", "b")
	hear("an older map", 0, 5, map[int]string{0: "a", 1: "b"}, "c", "b")

	m.Redirect(1, "d", now)
	hear("a redirect, and a node that is behind", 9, 7, nil, "c", "d")
	hear("a node that is not", 9, 9, nil, "c", "b")

	if q := m.Question(now, time.Minute); q.Since != 9 {
		t.Errorf("the whole map is asked for again at once")
	}
	if now = now.Add(2 * mapPatience); m.Question(now, 0).Since != 9 || m.Question(now, time.Minute).Since != 0 {
		t.Errorf("the whole map should be asked for in lasting trouble, and only then")
	}
	hear("a restore", 0, 2, map[int]string{0: "e", 1: "f"}, "e", "f")
	hear("late news from before it", 9, 10, map[int]string{0: "a"}, "e", "f")
}

func TestMovedTo(t *testing.T) {
	for message, want := range map[string]string{
		"MOVED 1 b:2": "b:2", "MOVED 1 :2": "a:2", "MOVED 1 ::1:2": "[::1]:2", "MOVED 1 [::1]:2": "[::1]:2", "ERR b:2": "",
	} {
		if got, moved := MovedTo(&ServerError{"a:1", message}); got != want || moved != (want != "") {
			t.Errorf("%s: got %s", message, got)
		}
	}
}
