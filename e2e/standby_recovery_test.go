package e2e_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

// restartTwo brings back two nodes of three, which then wait for an operator.
func restartTwo(o operator) {
	for _, n := range o.cluster.Nodes()[:2] {
		o.must(n.Restart(o.ctx))
	}
	o.await("it waits for an operator", func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p string) bool { return strings.Contains(p, "baton recover") })
	})
}

func TestAPromotedClusterThatIsRecoveredAsAStandbySetsItsOwnWritesAside(t *testing.T) {
	r := newRegions(t, testcluster.Options{Nodes: 3, Partitions: 1})
	east, west, ctx := r.east, r.west, t.Context()
	nodes := west.cluster.Nodes()
	kill := r.ship(east, west)
	east.must(appOf(t, east.cluster).Set(ctx, "seat", "free", 0).Err())
	awaitMark(west)
	west.must(west.cluster.WaitSettled(ctx))
	kill()

	testcluster.KillAtOnce(nodes...)
	copies := []string{t.TempDir(), t.TempDir()}
	for i, n := range nodes {
		if i < len(copies) {
			west.must(os.CopyFS(copies[i], os.DirFS(n.Dir)))
		}
		west.must(n.Restart(ctx))
	}
	west.must(west.cluster.WaitHealthy(ctx))
	west.cli("promote")
	west.must(appOf(t, west.cluster).Set(ctx, "seat", "sold", 0).Err())
	testcluster.KillAtOnce(nodes...)
	for i, old := range copies {
		west.must(os.RemoveAll(nodes[i].Dir))
		west.must(os.CopyFS(nodes[i].Dir, os.DirFS(old)))
	}

	restartTwo(west)
	west.says(`(?s)promote then needs --accept-torn.*now waits for baton standby`, "recover", "--yes")
	r.ship(east, west)
	awaitMark(west)
	west.must(nodes[2].Restart(ctx))
	west.must(west.cluster.WaitSettled(ctx))
	west.says(`"seat" "sold"`, "orphans", nodes[2].Dir, "--changes")
}
