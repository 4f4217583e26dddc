package e2e_test

import (
	"strings"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

func TestABudgetTrimsNoWriteThatAPromotionHasLost(t *testing.T) {
	r := newRegions(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: []string{"--journal-size=128MiB", "--history-budget=1MiB"}})
	east, west, ctx := r.east, r.west, t.Context()
	kill := r.ship(east, west)
	awaitMark(west)
	kill()
	west.cli("promote")

	app, before := appOf(t, east.cluster), east.status()
	east.must(app.Set(ctx, "seat", "sold", 0).Err())
	for range 16 {
		east.must(app.Set(ctx, "filler", strings.Repeat("x", 1<<20), 0).Err())
	}
	east.await("the history has been weighed", func(s *admin.Status) bool {
		return trimmedPast(before, s) || s.Nodes[0].HistoryWarning != "" && s.Nodes[0].HistoryBytes > 8<<20
	})
	r.ship(west, east)
	east.await("it is fenced", func(s *admin.Status) bool { return s.Complete && s.Part().Mode == admin.Fenced })
	if out := east.cli("lost", peerFlag(west)); !strings.Contains(out, `"key":"seat"`) {
		t.Errorf("it lists %.300s", out)
	}
}
