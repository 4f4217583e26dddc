package e2e_test

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/cli/backup"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

type archiver struct {
	*exec.Cmd
	t   *testing.T
	log string
}

func (d *depot) archive(dest string, flags ...string) *archiver {
	return d.startLogged(append([]string{"archive", dest, "--every", "100ms"}, flags...)...)
}

func (d *depot) startLogged(args ...string) *archiver {
	a := &archiver{d.Command(d.ctx, args...), d.t, filepath.Join(d.t.TempDir(), "log")}
	log := succeeds(os.Create(a.log))(d.t)
	defer log.Close()
	a.Stdout, a.Stderr = log, log
	d.must(a.Start())
	d.t.Cleanup(func() { a.kill(); d.t.Logf("baton %s said:\n%.4000s", args[0], a.said()) })
	return a
}

func (a *archiver) said() string { return string(succeeds(os.ReadFile(a.log))(a.t)) }

func (a *archiver) await(text string) {
	a.t.Helper()
	soon(a.t, text, func() bool { return strings.Contains(a.said(), text) })
}

func (a *archiver) kill() { _, _ = a.Process.Kill(), a.Wait() }

func (a *archiver) freeze() { noError(a.t, a.Process.Signal(syscall.SIGSTOP)) }

func (a *archiver) thaw() { noError(a.t, a.Process.Signal(syscall.SIGCONT)) }

// awaitMark returns once a mark has been both taken and stored since it was called.
func (d *depot) awaitMark() {
	d.t.Helper()
	for range 2 { // a mark's time is a little after its moment
		began := time.Now()
		soon(d.t, "a new mark", func() bool {
			waited := time.Since(began).Seconds()
			s, err := d.Status(d.ctx)
			return err == nil && slices.ContainsFunc(s.Archives, func(a admin.Archive) bool { return a.Marked && a.AgeSeconds < waited })
		})
	}
}

// wantRestored checks that an archive has just what was saved.
func (d *depot) wantRestored(saved map[string]string, restore ...string) *depot {
	d.t.Helper()
	r := newDepot(d.t, testcluster.Options{Nodes: 1, NoInit: true})
	r.cli(append([]string{"restore"}, restore...)...)
	for key, value := range saved {
		if got := r.client.Get(r.ctx, key).Val(); got != value {
			d.t.Fatalf("%s is %.30q, and not %.30q", key, got, value)
		}
	}
	if keys := r.client.DBSize(r.ctx).Val(); keys != int64(len(saved)) {
		d.t.Fatalf("%d keys were restored, and not %d", keys, len(saved))
	}
	return r
}

func TestADestroyedClusterIsRestoredFromAFolder(t *testing.T) {
	destroyAndRestore(t, t.TempDir(), func(*depot) {})
}

func destroyAndRestore(t *testing.T, dest string, failStore func(*depot)) {
	d := newDepot(t, testcluster.Options{Nodes: 4, Partitions: 64})
	w, a := d.walk(), d.archive(dest)
	d.awaitMark()
	d.Node(0).Kill()
	d.awaitMark()
	d.must(d.Node(0).Restart(d.ctx))
	a.kill()
	d.must(d.WaitHealthy(d.ctx))
	a = d.archive(dest)
	before := w.now()
	d.awaitMark()
	moment, after := time.Now(), w.now()
	d.Node(2).Freeze()
	d.awaitMark()
	d.Node(2).Thaw()
	failStore(d)
	least := w.now()
	d.awaitMark()
	a.kill()
	for _, n := range d.Nodes() {
		d.must(n.Wipe())
	}
	if strings.Contains(a.said(), "snapshots") {
		t.Error("the second archiver did not go on from the first one's marks")
	}
	wantOneMoment(t, least, dest)
	for walker, reached := range wantOneMoment(t, before, dest, "--at", fmt.Sprint(moment.UnixMilli())) {
		if reached > after[walker]+1 {
			t.Errorf("walker %d was at write %d, and is restored at %d", walker, after[walker], reached)
		}
	}
}

func TestAnArchiveUndoesAFlushAndNamesWhatItLacks(t *testing.T) {
	d, dest := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 2}), t.TempDir()
	d.set("old", 50, 50, 16)
	a := d.archive(dest)
	d.awaitMark()
	d.set("new", 50, 200, 16)
	d.must(gatewayApp(t, d.Cluster, 3).RPush(d.ctx, "jobs", "mail").Err())
	d.awaitMark()
	moment := fmt.Sprint(time.Now().UnixMilli())
	d.awaitMark()
	d.must(d.client.FlushAll(d.ctx).Err())
	d.awaitMark()
	a.kill()
	d.wantRestored(nil, dest)
	r := d.wantRestored(d.saved, dest, "--at", moment)
	if job := gatewayApp(t, r.Cluster, 3).LPop(r.ctx, "jobs").Val(); job != "mail" {
		t.Errorf("a database that was first used after the snapshots has %q", job)
	}
	r.refuses("give another place", "archive", dest)
	d.refuses("has the moments from", "restore", dest, "--dry-run", "--at", "2001-01-01T00:00:00Z")
	d.refuses("has the moments from", "restore", dest, "--dry-run", "--at", "2201-01-01T00:00:00Z")
	d.refuses("a place of its own", "archive", d.backUp())

	glob := func(pattern string) []string { return succeeds(filepath.Glob(dest + pattern))(t) }
	marks, bundles := glob("/marks/*/*/*[^w]"), glob("/records/*/*/*[^w]")                              // not the unfinished, which end in .new
	marks = slices.DeleteFunc(marks, func(path string) bool { return strings.Contains(path, "/998-") }) // mark 1 precedes the snapshots
	for _, path := range slices.Concat(marks[1:], bundles[1:], glob("/snapshots/*/*/*/[mp]*")) {
		good := succeeds(os.ReadFile(path))(t)
		d.must(os.WriteFile(path, good[:len(good)-1], 0o600))
		d.refuses(path, "restore", dest, "--dry-run")
		d.must(os.Remove(path))
		d.refuses(path, "restore", dest, "--dry-run")
		d.must(os.WriteFile(path, good, 0o600))
	}
	for _, path := range marks[:4] {
		d.must(os.Remove(path))
	}
	d.refuses("the newest mark that is left", "restore", dest, "--dry-run")
}

func TestHistoryIsHeldForAnArchiveAndAGapIsTold(t *testing.T) {
	flags := []string{"--history-budget", "16MiB", "--journal-size", "128MiB", "--hold-history"}
	d, dest := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 16, Flags: flags}), t.TempDir()
	a := d.archive(dest)
	d.awaitMark()
	a.kill()
	soon(t, "the history is at its limit", func() bool {
		return strings.Contains(fmt.Sprint(d.trySet("{busy}", 1, 8, 1<<20)), "OOM")
	})
	a = d.archive(dest)
	soon(t, "the archive lets it go", func() bool { return d.trySet("{busy}", 1, 1, 1<<20) == nil })
	d.awaitMark()
	moment, then := fmt.Sprint(time.Now().UnixMilli()), maps.Clone(d.saved)
	if a.kill(); strings.Contains(a.said(), "gap") {
		t.Fatal("the history was not held")
	}

	d.cli("forget", d.status().Archives[0].Name)
	d.Node(0).Flags = []string{"--hold-history=false"}
	d.bounce(0)
	d.set("{busy}", 1, 400, 1<<20)
	d.awaitTrimPast(300)
	d.archive(dest).await("has a gap")
	d.awaitMark()
	d.wantRestored(d.saved, dest)
	d.wantRestored(then, dest, "--at", moment)
}

func TestTwoArchiversKeepOnePeriodWhole(t *testing.T) {
	const keep = 2 * time.Second
	d, dest := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 8}), t.TempDir()
	w := d.walk()
	both := []*archiver{d.archive(dest, "--keep", keep.String()), d.archive(dest, "--keep", keep.String())}
	d.awaitMark()
	for _, frozen := range both { // for so long that all which it knows of is deleted
		d.must(frozen.Process.Signal(syscall.SIGSTOP))
		known := succeeds(filepath.Glob(dest + "/*/*/*/*"))(t)
		soon(t, "those objects are deleted", func() bool {
			return !slices.ContainsFunc(known, func(path string) bool { _, err := os.Stat(path); return err == nil })
		})
		d.must(frozen.Process.Signal(syscall.SIGCONT))
		d.awaitMark()
	}
	both[1].await("standing by")
	least := w.now()
	d.awaitMark()
	both[0].kill()
	both[1].kill()
	d.must(w.stop())
	wantOneMoment(t, least, dest)
	b := succeeds(backup.Open(d.ctx, dest, nil, 8, new(backup.Progress)))(t)
	b.Close()
	for back := keep; back > 0; back -= keep / 4 {
		wantOneMoment(t, make([]int, walkers), dest, "--at", fmt.Sprint(b.LatestMs-back.Milliseconds()))
	}
}

func TestArchiversShareTheSnapshotsAndOutliveEachOther(t *testing.T) {
	d, dest := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 512}), t.TempDir()
	d.set("cart", 5000, 5000, 16)
	both := []*archiver{d.archive(dest, "--parallel", "1"), d.archive(dest, "--parallel", "1")}
	var set string
	soon(t, "both have a share in one set", func() bool {
		writers := map[string]string{}
		for _, path := range succeeds(filepath.Glob(dest + "/snapshots/*/*/*/shares/*[^w]"))(t) {
			writer := strings.Split(filepath.Base(path), "-")[1]
			set = filepath.Dir(filepath.Dir(path))
			if cmp.Or(writers[set], writer) != writer {
				return true
			}
			writers[set] = writer
		}
		return false
	})
	both[0].kill()
	both[1].kill()
	d.set("cart", 5000, 5000, 16)
	d.archive(dest)
	d.awaitMark()
	if len(succeeds(filepath.Glob(set+"/manifest*"))(t)) == 0 {
		t.Error("the third did not finish their set")
	}
	d.wantRestored(d.saved, dest)
}

func TestAnArchiveKeepsWhatAForcedRecoveryGivesUp(t *testing.T) {
	d, dest := newDepot(t, testcluster.Options{Nodes: 3, Copies: 1, MinCopies: 1, Partitions: 8}), t.TempDir()
	a := d.archive(dest)
	d.set("cart", 200, 200, 16)
	d.awaitMark()
	d.Named(d.status().Partitions[0].Active).Kill()
	moment := fmt.Sprint(time.Now().UnixMilli())
	d.await("the node is down", func(s *admin.Status) bool { return s.Controller != "" && client.Count(s).Up == 2 })
	d.cli("recover", "--yes")
	a.await("has a gap")
	d.awaitMark()
	d.wantRestored(d.saved, dest, "--at", moment)
	app := gatewayApp(t, d.Cluster, 0)
	maps.DeleteFunc(d.saved, func(key, _ string) bool { return app.Exists(d.ctx, key).Val() == 0 })
	d.wantRestored(d.saved, dest)
}
