//go:build linux && interop

package e2e_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/backup"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// smallDisk mounts a tmpfs.
func smallDisk(t *testing.T, options string) (dir string) {
	dir = t.TempDir()
	noError(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, options))
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}

// takeLastByte fills a disk as another program would, and returns the file that does it.
func takeLastByte(t *testing.T, dir string) (path string) {
	filler, err := os.OpenFile(filepath.Join(dir, "filler"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	for block := make([]byte, 1<<20); err == nil; {
		_, err = filler.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	noError(t, filler.Close())
	return filler.Name()
}

func someFileHas(t *testing.T, pattern, text string) bool {
	for _, path := range succeeds(filepath.Glob(pattern))(t) {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) { // it may have been removed
			return true
		}
	}
	return false
}

func TestANodeStartsWithNewSettingsOnAFullDisk(t *testing.T) {
	dir := smallDisk(t, "size=400m")
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4, Dir: dir, Flags: []string{"--journal-size", "128MiB"}})
	d.set("k", 10, 10, 100)
	n := d.Node(0)
	n.Kill()
	filler := takeLastByte(t, dir)
	n.Flags = append(n.Flags, "--history-budget", "17MiB")
	d.must(n.Restart(d.ctx))
	d.await("it serves", func(s *admin.Status) bool { return s.Complete })
	d.delete(3)
	d.must(os.Remove(filler))
	d.await("it has remembered", func(*admin.Status) bool {
		return someFileHas(t, filepath.Join(n.Dir, "settings.json"), "history-budget")
	})
}

// keepFull takes each byte of a disk as soon as it is freed, until the function that it returns is called.
func keepFull(t *testing.T, dir string) (free func()) {
	filler := succeeds(os.OpenFile(takeLastByte(t, dir), os.O_APPEND|os.O_WRONLY, 0))(t)
	go func() {
		for block, err := make([]byte, 64<<20), error(nil); !errors.Is(err, os.ErrClosed); {
			_, err = filler.Write(block)
		}
	}()
	free = sync.OnceFunc(func() { noError(t, errors.Join(filler.Close(), os.Remove(filler.Name()))) })
	t.Cleanup(free)
	return free
}

func TestADeletedValueLeavesADiskThatIsKeptFull(t *testing.T) {
	dir := smallDisk(t, "size=600m")
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 16, Dir: dir, Flags: []string{"--journal-size", "128MiB", "--history-age", "10s"}})
	d.set("k", 2000, 2000, 10_000)
	secrets, n := []string{"first secret", "second secret"}, d.Node(0)
	inEveryPartition := func(secret string, do func(key string) error) {
		for i := range 100 {
			d.must(do(fmt.Sprint(secret, i)))
		}
	}
	for _, secret := range secrets {
		inEveryPartition(secret, func(key string) error { return d.client.Set(d.ctx, key, "v", 0).Err() })
	}
	d.await("they are in snapshots", func(*admin.Status) bool { return someFileHas(t, filepath.Join(n.Dir, "snapshot-*"), secrets[1]) })
	free := keepFull(t, dir)
	for _, secret := range secrets {
		inEveryPartition(secret, func(key string) error { return d.client.Del(d.ctx, key).Err() })
		d.await("it is in no file", func(*admin.Status) bool { return !someFileHas(t, filepath.Join(n.Dir, "*"), secret) })
	}
	free()
	d.await("the snapshots are ordinary files again", func(*admin.Status) bool {
		return len(succeeds(filepath.Glob(filepath.Join(n.Dir, "snapshot-?????")))(t)) == 16
	})
	if keys := succeeds(d.client.DBSize(d.ctx).Result())(t); keys != 2000 {
		t.Errorf("%d keys are left", keys)
	}
}

func TestSlowReadersOfOldSnapshotsDoNotFillTheDisk(t *testing.T) {
	dir := smallDisk(t, "size=450m")
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1, Dir: dir, Flags: []string{"--journal-size", "128MiB"}})
	d.set("k", 2000, 2000, 20_000)
	backup := wire.Dial(t, d.Node(0).Addr, 2)
	for range 8 {
		backup.Call("BATON", "BACKUP", "0", "START", fmt.Sprint(blockfile.Version)) // which replaces the snapshot
		reader := wire.Dial(t, d.Node(0).Addr, 2)
		reader.Call("CHANGES.OPEN", "0", "SNAPSHOT")
		for !strings.Contains(fmt.Sprint(reader.Call("CHANGES.READ", "BYTES", "1", "BLOCK", "500")), "snapshot-begin") {
			d.must(d.ctx.Err())
		}
		d.set("k", 2000, 2000, 20_000)
	}
	d.follow(changes.Config{UntilNow: true}).until(nil).wantAllSaved()
}

func TestANodeWithNoInodesLeftGoesOnOnceThereAreSome(t *testing.T) {
	dir := smallDisk(t, "size=800m,nr_inodes=100")
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4, Dir: dir, Flags: []string{"--journal-size", "128MiB"}})
	noError(t, os.Mkdir(filepath.Join(dir, "many"), 0o700))
	for i := range 100 {
		_ = os.WriteFile(filepath.Join(dir, "many", fmt.Sprint(i)), nil, 0o600) // the last find no inode
	}
	for err := error(nil); err == nil; {
		if err = d.trySet("k", 10, 10, 20_000); err != nil {
			d.wantRefusal(err, "disk")
		}
	}
	d.delete(3)
	noError(t, os.RemoveAll(filepath.Join(dir, "many")))
	d.awaitRoom()
	d.wantTheRestToWork()
}

func TestABackupWaitsForAFullDisk(t *testing.T) {
	dir := smallDisk(t, "size=400m")
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4, Dir: dir, Flags: []string{"--journal-size", "128MiB"}})
	d.set("k", 100, 100, 20_000)
	filler := takeLastByte(t, dir)
	into, progress, ended := filepath.Join(t.TempDir(), "backup"), new(backup.Progress), make(chan error, 1)
	go func() {
		_, err := backup.Take(d.ctx, d.Client(), into, 1, progress)
		ended <- err
	}()
	soon(t, "it meets the full disk", func() bool { return progress.Obstacle.Load() != nil || len(ended) > 0 })
	d.must(os.Remove(filler))
	d.must(<-ended)
	succeeds(backup.Open(d.ctx, into, nil, 8, new(backup.Progress)))(t).Close()
}

func TestALiveImportWaitsForAFullDisk(t *testing.T) {
	dir := smallDisk(t, "size=400m")
	m := &move{depot: newDepot(t, testcluster.Options{
		Nodes: 1, Partitions: 4, Dir: dir, Flags: []string{"--journal-size", "128MiB"}, Env: []string{"BATON_REDIS_PASSWORD=" + redisPassword},
	})}
	m.gateway = succeeds(m.StartGateway(m.ctx))(t).Addr
	s := m.source()
	importing := m.importing(s)
	m.do(s.client, "RPUSH jobs"+strings.Repeat(" a", 3000)) // which is copied in parts
	m.awaitKey(m.baton(0), "jobs")
	filler := takeLastByte(t, dir)
	soon(t, "the disk's limit", func() bool { return m.baton(0).Set(m.ctx, "loaded", 1, 0).Err() != nil })
	m.do(s.client, "RPUSH jobs b")
	if importing.await("disk is full"); m.baton(0).LLen(m.ctx, "jobs").Val() != 3000 {
		t.Error("a copy that was refused has deleted its key")
	}
	m.do(s.client, "RPUSH jobs c", "INCR count")
	m.must(os.Remove(filler))
	m.awaitRoom()
	m.must(importing.stop())
	for key, want := range m.contents(s.client) {
		if got := m.contents(m.baton(0))[key]; got != want {
			t.Errorf("%s is %s, want %s", key, got, want)
		}
	}
}
