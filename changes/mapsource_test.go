package changes

import (
	"strconv"
	"testing"
	"time"

	"example.com/baton/client"
)

// fleet returns a router whose nodes each owe a READ. The first so many have been silent for a minute.
func fleet(nodes, dead int, now time.Time) *router {
	r := &router{links: map[string]*link{}, routes: client.NewMap(0)}
	r.routes.Learn(client.News{Version: 7})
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
