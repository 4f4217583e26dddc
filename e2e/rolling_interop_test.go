//go:build linux && interop

package e2e_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/upgrade"
)

// releases returns the program of the last release that stops at level 4, and this one's.
func releases(t *testing.T) (last, this string) {
	return succeeds(testcluster.Level4Release.Build())(t), succeeds(testcluster.Build(false, ""))(t)
}

// sellThrough starts the cluster's current program on an on-sale through a gateway, with two consumers. The function
// ends that, and fails the test if any request has failed, or any answer or stream has broken a promise.
func sellThrough(t *testing.T, c *testcluster.Cluster, g *testcluster.Gateway) (end func()) {
	cmd := c.Command(t.Context(),
		"bench", "onsale", "--json", "--gateway", g.Addr, "--consumers", "2", "--own-keys",
		"--duration", "10m", "--warmup", "0s", "--keys", "5000", "--rate", "1000", "--connections", "8",
	)
	var stdout bytes.Buffer
	cmd.Stdout = &stdout
	progress := bufio.NewReader(succeeds(cmd.StderrPipe())(t))
	noError(t, cmd.Start())
	for said := ""; !strings.Contains(said, "ops/s"); {
		line, err := progress.ReadString('\n')
		if said += line; err != nil {
			t.Fatalf("the on-sale did not start: %s", said)
		}
	}
	return func() {
		t.Helper()
		noError(t, cmd.Process.Signal(os.Interrupt))
		said := succeeds(io.ReadAll(progress))(t)
		if err := cmd.Wait(); err != nil {
			t.Fatalf("%v\n%s%s", err, &stdout, said)
		}
		var r bench.Report
		noError(t, json.Unmarshal(stdout.Bytes(), &r))
		t.Logf("%d operations through %s in %.0f s, and the slowest write took %.0f ms", r.Ops, g.Name, r.Seconds, r.Write.Max)
		if len(r.Violations) > 0 || len(r.Errors) > 0 || r.GivenUp > 0 || r.Ops == 0 || r.StreamEnds == 0 {
			t.Errorf("want operations, ended streams, and no error or violation: %s", &stdout)
		}
	}
}

func TestAClusterOfALevel4ReleaseIsUpgradedUnderLoad(t *testing.T) {
	last, this := releases(t)
	if !onOwnLAN(t) {
		return
	}
	options := lanOptions()
	options.Nodes, options.Partitions, options.Binary = 4, 64, last
	options.Flags = append(options.Flags, "--allow-plaintext")
	ctx, c := t.Context(), testcluster.New(t, options)
	op, early, late := operate(t, c), lanGateway(t, c), lanGateway(t, c)
	step := func(node int, program string) {
		t.Helper()
		noError(t, upgrade.Step(ctx, c, c.Node(node), program))
	}
	start := func(g *testcluster.Gateway, program string) {
		t.Helper()
		g.Binary, g.Flags = program, []string{testcluster.HandoverFlag, "--allow-plaintext"}
		noError(t, g.Restart(ctx))
	}
	start(early, this)
	start(late, last)
	// These consumers are the old release's, and the first two run to the end.
	endEarly, endLate := sellThrough(t, c, early), sellThrough(t, c, late)
	c.UseBinary(this)
	op.says("with the new release, one at a time: (n., ){3}n.\n", "upgrade")

	controller := c.Named(op.status().Controller).Index
	for _, program := range []string{this, last} {
		step(controller, program)
	}
	step(0, this)
	step(1, this)
	op.says("one at a time: n[23], n[23]\n", "upgrade")
	op.refuses("nothing was changed", "upgrade", "--finish")
	replace(t, early)()
	op.bounce(1)
	op.bounce(2)
	step(2, this)
	step(3, this)
	for _, program := range []string{last, this} { // now among new nodes only
		step(0, program)
	}

	op.await("only the gateway is left", func(s *admin.Status) bool {
		return slices.Equal(s.Upgrade.Left, []string{"restart these gateways with the new release: " + late.Addr + " (user default)"})
	})
	op.refuses("nothing was changed", "upgrade", "--finish")
	endLate()
	noError(t, late.Terminate())
	start(late, this)
	endLate = sellThrough(t, c, late)
	op.await("nothing is left", func(s *admin.Status) bool { return len(s.Upgrade.Left) == 0 })
	op.says("finished: the cluster is at format level 5", "upgrade", "--finish")
	noError(t, c.WaitSettled(ctx))
	step(1, this)
	replace(t, late)()
	endEarly()
	endLate()
	op.says("on 4 nodes, format level 5\n", "status")
	wantCleanLogs(t, c)
}

func TestAClusterOfEachReleaseIsRolledForwardAndBackUnderLoad(t *testing.T) {
	for _, release := range testcluster.Releases {
		t.Run(release.Name, func(t *testing.T) { rollForwardAndBack(t, release) })
	}
}

func rollForwardAndBack(t *testing.T, release testcluster.Release) {
	last, this := succeeds(release.Build())(t), succeeds(testcluster.Build(false, ""))(t)
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{Nodes: 4, Partitions: 64, Binary: last})
	op, g, dir := operate(t, c), succeeds(c.StartGateway(ctx, testcluster.HandoverFlag))(t), t.TempDir()
	noError(t, appOf(t, c).Set(ctx, "seat", "ada", 0).Err())
	endOld := sellThrough(t, c, g)
	c.UseBinary(this)
	endNew := sellThrough(t, c, g)
	for _, program := range []string{this, last} {
		for _, n := range c.Nodes() {
			noError(t, upgrade.Step(ctx, c, n, program))
			if n.Index == 1 { // each release's gateway meets role changes among both
				g.Binary = program
				replace(t, g)()
			}
		}
		op.await("every node and gateway has changed its release", func(s *admin.Status) bool {
			behind := func(version string) bool { return (version == release.Name) != (program == last) }
			return !slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return behind(n.Version) }) &&
				len(s.Gateways) == 1 && !behind(s.Gateways[0].Version)
		})
		if program == this {
			op.cli("backup", dir+"/new")
		}
	}
	endOld()
	endNew()
	wantCleanLogs(t, c)

	restored := testcluster.New(t, testcluster.Options{Nodes: 1, NoInit: true, Binary: last})
	succeeds(restored.RunCLI(ctx, "restore", dir+"/new"))(t)
	if seat := succeeds(appOf(t, restored).Get(ctx, "seat").Result())(t); seat != "ada" {
		t.Errorf("the earlier release restores the seat as %s's", seat)
	}
}

// wantCleanLogs looks for a file that one release could not read, which three copies would hide.
func wantCleanLogs(t *testing.T, c *testcluster.Cluster) {
	for line := range strings.Lines(c.Logs(1e6)) {
		if strings.Contains(line, "level=ERROR") || strings.Contains(line, "damage") || strings.Contains(line, "malformed") {
			t.Errorf("a log has: %s", line)
		}
	}
}

func TestALevel4ReleaseIsRefusedOnceTheUpgradeIsFinished(t *testing.T) {
	last, this := releases(t)
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 8, Level: format.Oldest})
	op, g := operate(t, c), succeeds(c.NewGateway("--timeout", "300ms"))(t)
	g.Binary = last
	noError(t, g.Restart(ctx))
	app := redis.NewClient(&redis.Options{Addr: g.Addr, MaxRetries: -1})
	defer app.Close()
	soon(t, "the gateway to serve", func() bool { return app.Set(ctx, "seat", "ada", 0).Err() == nil })

	beside := succeeds(c.StartGateway(ctx))(t)
	op.await("both gateways are listed", func(s *admin.Status) bool { return len(s.Gateways) == 2 })
	g.Freeze()
	beside.Freeze()
	op.await("the new one has been silent for too long", func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Gateways, func(g admin.Gateway) bool { return g.MaxLevel == format.Latest })
	})
	op.refuses("nothing was changed", "upgrade", "--finish")

	// Passing over it lets the finish meet its links, as it would those of a gateway that has yet to report.
	host, _, _ := strings.Cut(op.status().Gateways[0].Name, ":")
	op.cli("upgrade", "--finish", "--despite", host)
	noError(t, c.WaitSettled(ctx))
	g.Thaw()
	logs := func(n *testcluster.Node, text string) {
		t.Helper()
		soon(t, n.Name+" to log "+text, func() bool { return strings.Contains(succeeds(n.Log())(t), text) })
	}
	logs(g.Node, "no link to a node")
	if app.Set(ctx, "seat", "bob", 0).Err() == nil {
		t.Error("the old release's gateway still writes")
	}
	noError(t, g.Restart(ctx))
	logs(g.Node, "this gateway must be upgraded")

	n := c.Node(0)
	noError(t, n.Terminate())
	n.Binary = last
	saying(t, n.Restart(ctx), "format version 5 is unknown")
	n.Binary = this
	op.bounce(0)

	c.UseBinary(last)
	logs(succeeds(c.AddNode(ctx))(t), "a node whose release stops at level 4 must be upgraded")
	if nodes := op.status().Nodes; len(nodes) != 3 {
		t.Errorf("the cluster has %d nodes", len(nodes))
	}
	if seat := succeeds(appOf(t, c).Get(ctx, "seat").Result())(t); seat != "ada" {
		t.Errorf("the seat is %s's", seat)
	}
}

func TestBackupsGoBackToALevel4ReleaseUntilTheUpgradeIsFinished(t *testing.T) {
	last, this := releases(t)
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 8, Binary: last})
	op, dir := operate(t, c), t.TempDir()
	noError(t, appOf(t, c).Set(ctx, "seat", "ada", 0).Err())
	restore := func(backup, tool string, programs ...string) error {
		empty := testcluster.New(t, testcluster.Options{
			Nodes: len(programs), NoInit: true, Binary: tool, Prepare: func(n *testcluster.Node) { n.Binary = programs[n.Index] },
		})
		_, err := empty.RunCLI(ctx, "restore", dir+backup)
		if err == nil && appOf(t, empty).Get(ctx, "seat").Val() != "ada" {
			t.Errorf("%s lacks the seat", backup)
		}
		return err
	}
	c.UseBinary(this)
	for _, n := range c.Nodes() {
		op.cli("backup", dir+"/before-"+n.Name)
		noError(t, upgrade.Step(ctx, c, n, this))
	}
	op.cli("backup", dir+"/level4")
	op.cli("upgrade", "--finish")
	op.cli("backup", dir+"/level5")
	c.UseBinary(last)
	op.refuses("too old", "backup", dir+"/refused")

	noError(t, restore("/before-n2", last, last))
	noError(t, restore("/level4", last, last))
	noError(t, restore("/level4", this, this, last))
	noError(t, restore("/level5", this, this))
	saying(t, restore("/level5", last, last), "format version 5 is unknown")
	saying(t, restore("/level5", this, this, last), "the restore needs format level 5")
}
