package e2e_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/drill"
	"example.com/baton/internal/testing/testcluster"
)

// Each fault outlasts the gateway's timeout, so only a failover can hide it.
func TestOnSaleThroughAGatewayHidesAKillAFreezeAndAStalledDisk(t *testing.T) {
	const lasts = gateway.DefaultTimeout * 3 / 2
	ctx, program := t.Context(), filepath.Join(t.TempDir(), "baton")
	noError(t, testcluster.BuildPlanted(ctx, program, testcluster.SlowDisk))
	c := testcluster.New(t, testcluster.Options{Binary: program})
	g, err := c.StartGateway(ctx)
	noError(t, err)
	var stdout, stderr bytes.Buffer
	cmd := c.Command(ctx, "bench", "onsale", "--json", "--gateway", g.Addr, "--mix", "checkout", "--consumers", "2",
		"--duration", "5m", "--warmup", "0s", "--keys", "20000", "--rate", "3000", "--connections", "16")
	cmd.Stdout = &stdout
	progress := io.TeeReader(succeeds(cmd.StderrPipe())(t), &stderr)
	noError(t, cmd.Start())
	for lines := bufio.NewScanner(progress); lines.Text() != "running"; {
		if !lines.Scan() {
			t.Fatalf("the load did not start:\n%s", &stderr)
		}
	}

	outlast := func(n *testcluster.Node) error {
		time.Sleep(lasts)
		return c.Wait(ctx, func(s *admin.Status) bool {
			return slices.ContainsFunc(s.Nodes, func(listed admin.Node) bool { return listed.Name == n.Name && listed.Actives == 0 })
		})
	}
	c.Node(0).Kill()
	noError(t, outlast(c.Node(0)))
	noError(t, c.Node(0).Restart(ctx))
	noError(t, c.WaitHealthy(ctx))
	c.Node(2).Freeze()
	noError(t, outlast(c.Node(2)))
	c.Node(2).Thaw()
	noError(t, c.WaitHealthy(ctx))
	noError(t, testcluster.WithSlowDisks(c.Nodes()[3:], time.Hour, func() error { return outlast(c.Node(3)) }))
	noError(t, c.WaitHealthy(ctx))

	noError(t, cmd.Process.Signal(os.Interrupt)) // which ends the load, and not the checks
	succeeds(io.Copy(io.Discard, progress))(t)
	if err := cmd.Wait(); err != nil {
		t.Fatalf("%v\n%s%s", err, &stdout, &stderr)
	}
	var report bench.Report
	noError(t, json.Unmarshal(stdout.Bytes(), &report))
	t.Logf("%d operations, of which a write waited %.2f s at most", report.Ops, report.WriteWait.Seconds)
	if len(report.Violations) > 0 || len(report.Errors) > 0 || report.GivenUp > 0 || report.Ops == 0 || report.StreamEnds == 0 {
		t.Errorf("want operations, ended streams, and no error or violation:\n%s", &stdout)
	}
	if wait := max(report.WriteWait.Seconds, report.StreamWait.Seconds); wait > drill.Limit.Seconds() {
		t.Errorf("a partition waited %.1f s", wait)
	}
	noError(t, c.WaitSettled(ctx))
}
