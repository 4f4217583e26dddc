package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

var shortHistory = []string{"--history-budget", "16MiB", "--journal-size", "128MiB"}

// objectsIn lists all files under a folder.
func objectsIn(t *testing.T, dir string) (paths []string) {
	noError(t, filepath.WalkDir(dir, func(path string, e os.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// archiveOnce stores a mark, and stops.
func (d *depot) archiveOnce(dest string) (said string) {
	a := d.archive(dest)
	a.await("msg=archiving")
	a.kill()
	return a.said()
}

func TestAnArchiveWithoutItsNewestObjectsIsRefused(t *testing.T) {
	for _, folders := range [][]string{{"marks", "records"}, {""}} {
		d, dest := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.TempDir()
		d.archiveOnce(dest)
		before := objectsIn(t, dest)
		d.set("seat", 1, 1, 16)
		d.archiveOnce(dest)
		for _, folder := range folders {
			for _, path := range objectsIn(t, filepath.Join(dest, folder)) {
				if !slices.Contains(before, path) {
					d.must(os.Remove(path))
				}
			}
		}
		d.refuses("the newest mark that is left", "restore", dest, "--dry-run")
		d.archiveOnce(dest)
		d.wantRestored(d.saved, dest)
	}
}

func TestADatabaseThatIsNewToAStoppedArchiveHoldsItsHistory(t *testing.T) {
	d, dest := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: append(shortHistory, "--hold-history")}), t.TempDir()
	d.archiveOnce(dest)
	app, value := gatewayApp(t, d.Cluster, 2), make([]byte, 1<<20)
	for written := 0; !strings.Contains(fmt.Sprint(app.Set(d.ctx, "busy", value, 0).Err()), "OOM"); written++ {
		if written > 500 {
			t.Fatal("its history is not held")
		}
	}
	if strings.Contains(d.archiveOnce(dest), "gap") {
		t.Error("the archive has a gap")
	}
	d.cli("forget", d.status().Archives[0].Name)
	d.must(gatewayApp(t, d.Cluster, 3).Del(d.ctx, "busy").Err())
	if names := d.status().Consumers; len(names) > 0 {
		t.Errorf("a forgotten archive holds history: %+v", names)
	}
}

func TestArchivesAtOnePathHaveTheirOwnHolds(t *testing.T) {
	d, dir := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.TempDir()
	dest := dir + "/shop"
	wantArchives := func(n int) {
		t.Helper()
		if all := d.status().Archives; len(all) != n {
			t.Fatalf("status lists %+v, and not %d archives", all, n)
		}
	}
	d.archiveOnce(dest)
	d.must(os.Rename(dest, dir+"/east"))
	d.archiveOnce(dest)
	wantArchives(2)
	d.must(os.CopyFS(dir+"/copy", os.DirFS(dest)))
	d.must(os.Rename(dest, dir+"/moved"))
	d.archiveOnce(dir + "/moved")
	wantArchives(2)
	d.archiveOnce(dir + "/copy")
	wantArchives(3)
}

func TestArchiversThatChoseTwoNamesKeepOne(t *testing.T) {
	d, dest := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4}), t.TempDir()
	d.archiveOnce(dest)
	d.must(os.WriteFile(dest+"/names/-first", nil, 0o600))
	d.archiveOnce(dest)
	if names := d.status().Consumers; len(names) != 1 || names[0].Name != "baton-archive:-first" || names[0].Partitions != 4 {
		t.Errorf("the cluster holds history for %+v", names)
	}
}

// awaitTrimPast waits until the first node has trimmed so many changes of some partition.
func (d *depot) awaitTrimPast(changes int) {
	d.t.Helper()
	d.await("the trim", func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Nodes[0].LastTrims, func(trim admin.Trim) bool {
			return slices.ContainsFunc(trim.Through, func(p admin.Trimmed) bool { return int(p.Seq) > changes })
		})
	})
}

func TestAShortHistoryNeitherStarvesNorFillsAnArchive(t *testing.T) {
	d, dest := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1024, Flags: shortHistory}), t.TempDir()
	glob := func(pattern string) []string { return succeeds(filepath.Glob(dest + pattern))(t) }
	a := d.archive(dest, "--parallel", "1")
	var known []string
	for range 3 { // each of these gaps cuts off a set
		soon(t, "another set is begun", func() bool {
			return slices.ContainsFunc(glob("/snapshots/*/*/*"), func(set string) bool { return !slices.Contains(known, set) })
		})
		d.must(a.Process.Signal(syscall.SIGSTOP))
		d.set("{busy}", 1, 300, 1<<20)
		d.awaitTrimPast(d.writes - 150)
		known = glob("/snapshots/*/*/*")
		d.must(a.Process.Signal(syscall.SIGCONT))
	}
	d.await("there is a whole mark", func(s *admin.Status) bool {
		d.set("{busy}", 1, 8, 1<<20)
		d.awaitLag(s.Consumers[0].Name, 0) // or several bursts could pass the budget between two marks, which is a real gap
		s = succeeds(d.Status(d.ctx))(t)   // that wait takes ten seconds
		return len(s.Archives) == 1 && s.Archives[0].Marked
	})
	if gaps := strings.Count(a.said(), "has a gap"); gaps != 3 {
		t.Errorf("it had %d gaps", gaps)
	}
	soon(t, "only its set is left", func() bool {
		files := glob("/snapshots/*/*/*/*")
		return filepath.Dir(files[0]) == filepath.Dir(files[len(files)-1])
	})
	d.awaitMark()
	d.wantRestored(d.saved, dest)
}

func TestAMomentWhoseMarkIsGoneIsRefused(t *testing.T) {
	d, dest := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.TempDir()
	d.archiveOnce(dest)
	before := objectsIn(t, dest+"/marks")
	d.set("seat", 1, 1, 16)
	d.archiveOnce(dest)
	moment, marks := fmt.Sprint(time.Now().UnixMilli()), objectsIn(t, dest+"/marks")
	d.must(d.client.Set(d.ctx, "later", 1, 0).Err())
	d.archiveOnce(dest)
	d.wantRestored(d.saved, dest, "--at", moment)
	for _, path := range marks {
		if !slices.Contains(before, path) {
			d.must(os.Remove(path))
		}
	}
	d.refuses("is missing", "restore", dest, "--dry-run", "--at", moment)
}

func TestCopiesOfAnArchiveThatStartTogetherHaveTheirOwnHolds(t *testing.T) {
	d, dest, twin := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.TempDir(), t.TempDir()
	d.archiveOnce(dest)
	d.must(os.CopyFS(twin, os.DirFS(dest)))
	d.archive(dest, "--every", "1s")
	d.archive(twin, "--every", "1s")
	d.await("each has a name", func(s *admin.Status) bool {
		d.set("seat", 1, 1, 16)
		return len(s.Archives) == 2
	})
}
