package e2e_test

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/baton/internal/format"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
	"example.com/baton/internal/testing/upgrade"
)

var writeCluster = flag.String("write-cluster", "", "a release's program, in a file named after the release, with which to make its cluster archive")

// clusterArchive holds the folders of three nodes of a release that crashed together, and the notes of package upgrade.
func clusterArchive(release string) string { return "testdata/cluster-" + release + ".zip" }

func makeClusterArchive(t *testing.T, program string) []byte {
	ctx, dir := t.Context(), t.TempDir()
	c := testcluster.New(t, testcluster.Options{
		Nodes: 3, Partitions: 8, Binary: program, Dir: dir, Flags: []string{"--machine", "m", "--history-budget", "2MiB", "--journal-size", "128MiB"},
	})
	noError(t, upgrade.Write(ctx, c, filepath.Join(dir, "notes"), func() error {
		soon(t, "history to be trimmed", func() bool {
			noError(t, upgrade.Pad(ctx, c, 256<<10))
			return strings.Contains(succeeds(c.RunCLI(ctx, "follow", "--until", "now", "--prefix", "none"))(t), "trimmed")
		})
		return nil
	}))
	noError(t, upgrade.Crash(ctx, c))
	return succeeds(upgrade.Pack(dir))(t)
}

func TestACrashedClusterOfEachReleaseIsUpgradedThroughKills(t *testing.T) {
	if *writeCluster != "" {
		keep(t, clusterArchive(filepath.Base(*writeCluster)), makeClusterArchive(t, *writeCluster))
	}
	for _, release := range []string{"679f921", "70cda98", "1b2439f8", "50838410", "e4f9a9eb", "4f054195"} {
		t.Run(release, func(t *testing.T) { upgradeThroughKills(t, clusterArchive(release)) })
	}
}

func upgradeThroughKills(t *testing.T, archive string) {
	ctx, dir := t.Context(), unpack(t, succeeds(os.ReadFile(archive))(t))
	notes := filepath.Join(dir, "notes")
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Dir: dir, NoStart: true})
	kills, resumed, err := upgrade.StartWithKills(ctx, c)
	noError(t, err)
	t.Logf("%d kills, of which %d came while a node copied its block files", kills, resumed)
	noError(t, c.WaitSettled(ctx))
	operate(t, c).cli("upgrade", "--finish")
	noError(t, c.WaitSettled(ctx))
	noError(t, upgrade.Check(ctx, c, notes))
	noError(t, upgrade.CheckBackup(ctx, testcluster.New(t, testcluster.Options{Nodes: 1, NoInit: true}), notes))
}

// The first release's baton backup, which names no format, knows only database 0. It would report success without the others.
func TestABackupProgramOlderThanTheFormatLevelIsRefused(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1, Level: format.Oldest})
	start := func(level ...any) error {
		return appOf(t, c).Do(t.Context(), append([]any{"BATON", "BACKUP", 0, "START"}, level...)...).Err()
	}
	for _, level := range [][]any{nil, {2}, {3}} {
		if err := start(level...); err == nil || !strings.Contains(err.Error(), "too old") {
			t.Errorf("format %v gave %v", level, err)
		}
	}
	noError(t, start(4))
	cache := wire.Dial(t, c.Node(0).Addr, 2)
	cache.Want("+OK", "SELECT", "1")
	cache.Want("+OK", "SET", "key", "value")
	if out := succeeds(c.RunCLI(t.Context(), "backup", filepath.Join(t.TempDir(), "backup")))(t); !strings.Contains(out, "1 key") {
		t.Errorf("this release's backup says: %s", out)
	}
}
