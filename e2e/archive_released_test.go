package e2e_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/upgrade"
)

var writeArchive = flag.String("write-archive", "", "a release's program, in a file named after the release, whose baton archive to keep")

// keptArchive holds what a release's baton archive made of the format rounds (archive/), and a time after the first (moment).
func keptArchive(release string) string { return "testdata/archive-" + release + ".zip" }

func makeKeptArchive(t *testing.T, program string) []byte {
	d, dir := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4, Binary: program, Flags: []string{"--machine", "m"}}), t.TempDir()
	var a *archiver
	for round := range formatRounds {
		writeFormatRound(t, d.Cluster, round)
		if round == 0 { // so that its snapshots have keys
			a = d.archive(filepath.Join(dir, "archive"))
			d.awaitMark()
			d.must(os.WriteFile(filepath.Join(dir, "moment"), fmt.Append(nil, time.Now().UnixMilli()), 0o600))
		}
		d.awaitMark()
	}
	a.kill()
	return succeeds(upgrade.Pack(dir))(t)
}

func TestAnArchiveOfEachReleaseIsRestored(t *testing.T) {
	if *writeArchive != "" {
		keep(t, keptArchive(filepath.Base(*writeArchive)), makeKeptArchive(t, *writeArchive))
	}
	for release, version := range map[string]int{"50838410": 4, "e4f9a9eb": 4, "4f054195": 5} {
		dir := unpack(t, succeeds(os.ReadFile(keptArchive(release)))(t))
		moment := string(succeeds(os.ReadFile(filepath.Join(dir, "moment")))(t))
		for rounds, flags := range map[int][]string{1: {"--at", moment}, 3: nil} {
			r := newDepot(t, testcluster.Options{Nodes: 1, NoInit: true})
			r.cli(append([]string{"restore", filepath.Join(dir, "archive")}, flags...)...)
			checkFormatRounds(t, r.Cluster, version, rounds)
		}
	}
}
