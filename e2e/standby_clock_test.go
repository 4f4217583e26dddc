package e2e_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

// A standby that is created with another skew is as one whose primary has had its clocks put right since.
func TestAStandbyFollowsAPrimaryWhoseClocksWereCorrected(t *testing.T) {
	for _, skew := range []time.Duration{-time.Minute, time.Minute} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			r := newRegions(t, testcluster.Options{Nodes: 3, Partitions: 1})
			east, west, ctx := r.east, r.west, t.Context()
			init := admin.Init{Nodes: 3, Partitions: 1, Copies: 3, MinCopies: 2, History: east.status().History, SkewMs: skew.Milliseconds()}
			east.must(east.cluster.Client().Do(ctx, admin.Request{Op: admin.OpStandbyInit}, &init.Standby))
			succeeds(west.cluster.Client().Create(ctx, init))(t)
			heldAt := time.Now()
			east.must(appOf(t, east.cluster).Set(ctx, "hold", "ada", time.Hour).Err())
			r.ship(east, west)
			west.await("it has the primary's time", func(s *admin.Status) bool { return math.Abs(s.ClockSkew) < 10 })
			for range 3 {
				awaitMark(west)
			}
			west.cli("promote")

			app := appOf(t, west.cluster)
			if left, owed := app.PTTL(ctx, "hold").Val(), time.Hour-time.Since(heldAt); left < owed || left > owed+20*time.Second {
				t.Errorf("the hold has %s left, and is owed %s", left, owed)
			}
			west.must(app.Do(ctx, "SET", "dated", "bob", "EXAT", time.Now().Add(time.Hour).Unix()).Err())
			if left := app.PTTL(ctx, "dated").Val(); (left - time.Hour).Abs() > 20*time.Second {
				t.Errorf("a hold until an hour from now has %s left", left)
			}
		})
	}
}

func TestAMarkThatArrivesLateShowsItsAge(t *testing.T) {
	const delay = 2 * time.Second
	r := newRegions(t, testcluster.Options{Nodes: 1, Partitions: 1})
	west, ctx := r.west, t.Context()
	kill := r.ship(r.east, west)
	awaitMark(west)
	kill()
	time.Sleep(delay / 4) // so that this is the latest mark
	reign := west.status().Reign
	q := &admin.Pairing{Pair: reign.Pair, Term: reign.Term, MarkMs: reign.ClockMs, NowMs: reign.ClockMs, SentByMs: reign.ClockMs}
	west.must(west.cluster.Client().Do(ctx, admin.Request{Op: admin.OpFork}, &q.Mark))
	time.Sleep(delay)
	west.must(west.cluster.Client().Do(ctx, admin.Request{Op: admin.OpMark, Pairing: q}, nil))
	if age := west.status().Reign.MarkAgeSeconds; age < 0.9*delay.Seconds() {
		t.Errorf("it is %.1f s old", age)
	}
}
