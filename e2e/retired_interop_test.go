//go:build linux && interop

package e2e_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/upgrade"
)

// v0.4.1 runs at level 3 until its own upgrade from the retired one is finished.
func TestALevel3ClusterOfAnEarlierReleaseIsRefusedWhileItRunsAndOpensOnceStopped(t *testing.T) {
	for _, release := range []testcluster.Release{testcluster.RetiredRelease, testcluster.Level4Release} {
		for _, nodes := range []int{3, 5} {
			t.Run(fmt.Sprint(release.Name, " on ", nodes), func(t *testing.T) {
				old, this := succeeds(release.Build())(t), succeeds(testcluster.Build(false, ""))(t)
				c := testcluster.New(t, testcluster.Options{Nodes: nodes, Partitions: 8, Binary: old, Level: format.Level3})
				op := operate(t, c)
				op.setAll("before")
				wantRefused(op, old, this)
				op.setAll("after")
				wantOpenedOnceStopped(op, this)
			})
		}
	}
}

// wantRefused tries a node, a new node, a gateway and the tools of this release, and leaves the cluster as it was.
func wantRefused(op operator, old, this string) {
	t, step := op.t, format.ErrRetired.Error()
	n := op.cluster.Node(0)
	op.must(n.Terminate())
	before := succeeds(upgrade.Pack(n.Dir))(t)
	n.Binary = this
	saying(t, n.Restart(op.ctx), step)
	if !bytes.Equal(succeeds(upgrade.Pack(n.Dir))(t), before) {
		t.Error("the refused node has changed its folder")
	}
	n.Binary = old
	op.must(n.Restart(op.ctx))
	op.must(op.cluster.WaitSettled(op.ctx))

	op.cluster.UseBinary(this)
	defer op.cluster.UseBinary(old)
	op.refuses(step, "backup", t.TempDir())
	op.refuses(step, "archive", t.TempDir())
	op.refuses(step, "upgrade", "--finish")
	op.refuses(step, "recover", "--dry-run")
	serveUntil(t, step, nil, "--peer-join", n.PeerAddr)
	g := succeeds(op.cluster.NewGateway("--timeout", "300ms"))(t)
	op.must(g.Restart(op.ctx))
	defer g.Kill()
	saying(t, onlyAt(t, g.Node).Set(op.ctx, "seat", "ada", 0).Err(), "UNAVAILABLE")
	soon(t, "the gateway to say why", func() bool { return strings.Contains(succeeds(g.Log())(t), step) })

	for _, n := range op.status().Nodes {
		if n.FolderLevel > format.Level3 {
			t.Errorf("%s has been stamped", n.Name)
		}
	}
}

// wantOpenedOnceStopped starts one node late, since four others must not wait for it. Two must, since they cannot
// tell that their disks are current, and status has to say so.
func wantOpenedOnceStopped(op operator, this string) {
	testcluster.KillAtOnce(op.cluster.Nodes()...)
	op.cluster.UseBinary(this)
	for _, n := range op.cluster.Nodes() {
		n.Binary = this
	}
	for _, n := range op.cluster.Nodes()[1:] {
		op.must(n.Restart(op.ctx))
	}
	if len(op.cluster.Nodes()) > 3 {
		op.await("the others serve", func(s *admin.Status) bool { return s.Level == format.Oldest && s.Complete })
		op.wantAll("after")
	} else {
		soon(op.t, "status to say why they wait", func() bool {
			said, err := op.cluster.RunCLI(op.ctx, "status")
			return strings.Contains(fmt.Sprint(said, err), "it has restarted, and votes only once")
		})
	}
	op.must(op.cluster.Node(0).Restart(op.ctx))
	op.must(op.cluster.WaitSettled(op.ctx))
	op.says(fmt.Sprint("finished: the cluster is at format level ", format.Latest), "upgrade", "--finish")
	op.wantAll("after")
	wantCleanLogs(op.t, op.cluster)
}
