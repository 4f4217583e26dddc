package changes

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

// fleet returns a router whose nodes each owe a READ. The first so many have been silent for a minute.
func fleet(nodes, dead int, now time.Time) *router {
	r := &router{links: map[string]*link{}, routes: routes{version: 7}}
	for n := range nodes {
		l := &link{due: []dueReply{{block: time.Hour}}}
		if l.heard.Store(int64(now.Sub(started))); n < dead {
			l.due[0].block = readBlock(nodes)
			l.heard.Add(-int64(time.Minute))
		}
		r.links[strconv.Itoa(n)] = l
	}
	return r
}

// takeQuestions returns the nodes that have been asked for the map since the last call.
func takeQuestions(r *router) (asked []int) {
	for addr, l := range r.links {
		if len(l.due) > 1 {
			n, _ := strconv.Atoi(addr)
			asked, l.due = append(asked, n), l.due[:1]
		}
	}
	return asked
}

func TestEveryQuestionGoesToALiveNodeHoweverManyAreDead(t *testing.T) {
	const nodes, dead = 1000, 990
	now := time.Now()
	r := fleet(nodes, dead, now)
	for step := range 50 {
		now = now.Add(tick)
		r.askForMap(now, 0, 0)
		if asked := takeQuestions(r); len(asked) != 1 || asked[0] < dead {
			t.Fatalf("tick %d asked the nodes %v", step, asked)
		}
		r.mapSources.answered(now, now)
	}
}

func TestSlowAnswersDoNotPileUp(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second} {
		now := time.Now()
		r := fleet(100, 0, now)
		var unanswered []time.Time
		for step := range 1000 {
			now = now.Add(tick)
			for ; len(unanswered) > 0 && now.Sub(unanswered[0]) >= delay; unanswered = unanswered[1:] {
				r.mapSources.answered(unanswered[0], now)
			}
			if r.askForMap(now, 0, 0); len(takeQuestions(r)) > 0 {
				unanswered = append(unanswered, now)
			}
			if len(unanswered) > 16 || step > 500 && (len(unanswered) == 0 || len(unanswered) > 5) {
				t.Fatalf("when answers take %v, %d are on their way at tick %d", delay, len(unanswered), step)
			}
		}
	}
}

func TestWhichNewsIsBelieved(t *testing.T) {
	now := time.Now()
	rs := routes{actives: make([]string, 2), redirects: map[int]redirect{}}
	hear := func(why string, since, version uint64, actives map[int]string, want ...string) {
		t.Helper()
		now = now.Add(tick)
		rs.learn(news{question{since, now}, version, actives})
		if got := []string{rs.active(0), rs.active(1)}; !slices.Equal(got, want) {
			t.Errorf("after %s, the actives are %v, want %v", why, got, want)
		}
	}
	hear("the first map", 0, 5, map[int]string{0: "a", 1: "b"}, "a", "b")
	hear("a change", 5, 9, map[int]string{0: "c"}, "c", "b")
	hear("an older change", 5, 7, map[int]string{0: "a"}, "c", "b")
	hear("an older map", 0, 5, map[int]string{0: "a", 1: "b"}, "c", "b")

	rs.redirects[1] = redirect{"d", now}
	hear("a redirect, and a node that is behind", 9, 7, nil, "c", "d")
	hear("a node that is not", 9, 9, nil, "c", "b")

	if q := rs.question(now, time.Minute); q.since != 9 {
		t.Errorf("the whole map is asked for again at once")
	}
	if now = now.Add(2 * silenceLimit); rs.question(now, 0).since != 9 || rs.question(now, time.Minute).since != 0 {
		t.Errorf("the whole map should be asked for in lasting trouble, and only then")
	}
	hear("a restore", 0, 2, map[int]string{0: "e", 1: "f"}, "e", "f")
	hear("late news from before it", 9, 10, map[int]string{0: "a"}, "e", "f")
}
