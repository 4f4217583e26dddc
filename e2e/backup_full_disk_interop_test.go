//go:build linux && interop

package e2e_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"example.com/baton/internal/testing/testcluster"
)

func TestABackupOfAFullDiskHasEveryKeyAndOneSize(t *testing.T) {
	dir := smallDisk(t, "size=400m")
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4, Dir: dir, Flags: []string{"--journal-size", "128MiB"}})
	d.must(d.client.Set(d.ctx, "first", 1, 0).Err())
	size := regexp.MustCompile(`\(.*?\)`)
	backUp := func(keys string) {
		into := filepath.Join(t.TempDir(), "backup")
		taken := d.cli("backup", into)
		d.says("verified "+keys+" in 4 partitions "+regexp.QuoteMeta(size.FindString(taken)), "backup", into, "--verify")
	}
	d.set("k", 100, 100, 20_000)
	filler := takeLastByte(t, dir)
	backUp("101 keys") // with no snapshot yet
	d.must(os.Remove(filler))
	backUp("101 keys")
	soon(t, "room for writes", func() bool { return d.trySet("later", 50, 50, 20_000) == nil })
	takeLastByte(t, dir)
	backUp("151 keys")
}
