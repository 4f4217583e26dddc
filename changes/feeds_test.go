package changes

import (
	"strconv"
	"testing"
	"time"
)

// fleet returns a router whose nodes each owe a READ. The first so many have been silent for a minute.
func fleet(nodes, dead int, now time.Time) *router {
	r := &router{links: map[linkKey]*link{}, feeds: feeds{known: map[string]bool{}}}
	for n := range nodes {
		l := &link{due: []dueReply{{block: readBlock(nodes)}}}
		if l.heard.Store(int64(now.Sub(started))); n < dead {
			l.heard.Add(-int64(time.Minute))
		}
		r.links[linkKey{addr: strconv.Itoa(n)}] = l
		r.feeds.add(strconv.Itoa(n))
	}
	return r
}

func TestEveryFeedGoesToALiveNodeHoweverManyAreDead(t *testing.T) {
	const nodes, dead = 1000, 990
	now := time.Now()
	r := fleet(nodes, dead, now)
	chosen := map[string]bool{}
	for range 50 {
		addr, ok := r.nextFeed(now, true)
		if n, _ := strconv.Atoi(addr); !ok || n < dead {
			t.Fatalf("chose the node %q", addr)
		}
		chosen[addr] = true
	}
	if len(chosen) != nodes-dead {
		t.Errorf("only %d live nodes had a turn", len(chosen))
	}
}

// Only a new connection says which partition lists the members. A node that refuses connections is never known to be late.
func TestTroubleAsksLiveNodesAgainWhileOthersRefuse(t *testing.T) {
	r := &router{feeds: feeds{known: map[string]bool{}}}
	for n := range enoughFeeds {
		r.feeds.add(strconv.Itoa(n))
		r.feeds.open = append(r.feeds.open, &feed{addr: strconv.Itoa(n), answered: true})
	}
	r.feeds.add("dead")
	chosen := map[string]bool{}
	for range r.feeds.addrs {
		addr, _ := r.nextFeed(time.Now(), true)
		chosen[addr] = true
	}
	if len(chosen) != len(r.feeds.addrs) {
		t.Errorf("only %v had a turn", chosen)
	}
}

func TestSlowAnswersDoNotPileUp(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second} {
		began := time.Now()
		fs := &fleet(100, 0, began).feeds
		for range enoughFeeds {
			fs.open = append(fs.open, &feed{answered: true})
		}
		var unanswered []time.Time
		for age := tick; age < 20*time.Second; age += tick {
			now := began.Add(age)
			for len(unanswered) > 0 && now.Sub(unanswered[0]) >= delay {
				unanswered = unanswered[1:]
			}
			for range fs.wanted(now, age) {
				unanswered, fs.dialledAt = append(unanswered, now), now
			}
			if len(unanswered) > 16 || age > 10*time.Second && len(unanswered) > 5 || now.Sub(fs.dialledAt) > longestRefeed {
				t.Fatalf("when answers take %v, %d are on their way after %v", delay, len(unanswered), age)
			}
		}
		if fs.wanted(began.Add(time.Hour), 0) != 0 {
			t.Error("a feed is dialled though nothing is wrong")
		}
	}
}

func TestDialsBackOffWhileOneRequestAfterAnotherIsLate(t *testing.T) {
	now := time.Now()
	fs := &fleet(100, 0, now).feeds
	for range enoughFeeds {
		fs.open = append(fs.open, &feed{answered: true})
	}
	dialsIn := func(span time.Duration) (dials int) {
		for until := now.Add(span); now.Before(until); now = now.Add(tick) {
			if fs.wanted(now, tick) > 0 {
				dials, fs.dialledAt = dials+1, now
			}
		}
		return dials
	}
	first := dialsIn(time.Second)
	if later := dialsIn(10 * time.Second); later < 30 || later > 41 {
		t.Errorf("it dialled %d times in 10 s", later)
	}
	now = now.Add(2 * longestRefeed)
	if again := dialsIn(time.Second); again != first || first <= 4 {
		t.Errorf("it dialled %d times in the first second, and %d in that after a break", first, again)
	}
}
