package e2e_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/backup"
	"example.com/baton/internal/cli/objects/buckettest"
	"example.com/baton/internal/testing/testcluster"
)

func (d *depot) newestMarkMs(dest string) int64 {
	b := succeeds(backup.Open(d.ctx, dest, nil, 8, new(backup.Progress)))(d.t)
	b.Close()
	return b.LatestMs
}

func TestAMarkIsDatedBeforeTheWritesThatItLacks(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	node := redis.NewClient(&redis.Options{Addr: d.Addrs()[0]})
	defer node.Close()
	nowMs := func() int64 { return succeeds(node.Time(d.ctx).Result())(t).UnixMilli() }
	d.must(node.Do(d.ctx, "BATON", "PAUSE", 7, 400).Err())
	d.must(node.Do(d.ctx, "BATON", "RESUME", 7).Err())
	d.set("seat", 1, 1, 16)
	writtenMs := nowMs()
	soon(t, "time has passed", func() bool { return nowMs() > writtenMs+10 })
	mark := strings.Fields(succeeds(node.Do(d.ctx, "BATON", "BACKUP", 0, "MARK", 7).Text())(t))
	if seq, ms := mark[2], mark[3]; seq != "0" || ms > fmt.Sprint(writtenMs) || ms < fmt.Sprint(writtenMs-time.Minute.Milliseconds()) {
		t.Errorf("the mark has sequence %s and time %s, and the first write was acknowledged by %d", seq, ms, writtenMs)
	}
}

func TestAnArchiveThatIsPutBackReportsOnlyMarksThatRestore(t *testing.T) {
	// The store is copied just before one upload, and put back just before a later one.
	for _, c := range []struct {
		copyAt, backAt string
		passed         int
	}{{"/plans/", "/manifest", 0}, {"/partition-", "/manifest", 0}, {"/records/", "/marks/", 0}, {"/marks/", "/records/", 2}} {
		t.Run(strings.Trim(c.copyAt, "/-"), func(t *testing.T) {
			b := buckettest.Start(t)
			d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
			w := d.walk()
			if c.backAt != "/manifest" {
				d.archiveOnce(inBucket)
			}
			var mu sync.Mutex
			var earlier map[string][]byte
			var back atomic.Bool
			b.Handle(func(r *buckettest.Request) {
				mu.Lock()
				defer mu.Unlock()
				if earlier == nil && puts(r, c.copyAt) {
					earlier = b.Objects()
				} else if earlier != nil && puts(r, c.backAt) {
					if c.passed--; c.passed == -1 {
						b.PutBack(earlier)
						back.Store(true)
					}
				}
				r.Serve()
			})
			a := d.archive(inBucket)
			soon(t, "the store is put back", back.Load)
			least := w.now()
			d.awaitMark()
			a.kill()
			d.must(w.stop())
			wantOneMoment(t, least, inBucket)
		})
	}
}

func TestAnArchiveWithoutItsNewestMarkRefusesAnotherCluster(t *testing.T) {
	d, dest := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.TempDir()
	d.archiveOnce(dest)
	d.archiveOnce(dest)
	other := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	newest := strings.Replace(objectsIn(t, dest+"/newest")[0], "/newest/", "/marks/", 1)
	for _, harm := range []func(string) error{func(path string) error { return os.Truncate(path, 20) }, os.Remove} {
		d.must(harm(strings.TrimSuffix(newest, ".new")))
		other.archive(dest).await("give another place")
	}
}

func TestARestoreOutlastsItsMoment(t *testing.T) {
	for _, way := range []string{"interrupted", "read-only"} {
		t.Run(way, func(t *testing.T) {
			b := buckettest.Start(t)
			d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 2})
			d.set("seat", 100, 100, 16)
			d.archiveOnce(inBucket)
			args, then, first := []string{"restore", inBucket, "--at", fmt.Sprint(d.newestMarkMs(inBucket))}, maps.Clone(d.saved), b.Objects()
			d.set("seat", 100, 100, 16)
			renewThrice := func() {
				a := d.archive(inBucket, "--keep", "200ms")
				soon(t, "three renewals", func() bool {
					d.set("seat", 1, 1, 16)
					return strings.Count(a.said(), "taking snapshots") > 3
				})
				a.kill()
			}
			if way == "read-only" { // with the moment's snapshots renewed, and not yet pruned
				b.Handle(func(r *buckettest.Request) {
					if puts(r, "pin-") || r.Method == http.MethodDelete && !strings.Contains(r.Name, "newest") {
						r.Answer(buckettest.Refusal(http.StatusForbidden, "AccessDenied"))
					} else {
						r.Serve()
					}
				})
				renewThrice()
			}
			r := newDepot(t, testcluster.Options{Nodes: 1, NoInit: true})
			r.Node(0).Freeze()
			restore := r.startLogged(args...)
			restore.await("verified")
			restore.freeze()
			r.Node(0).Thaw()
			b.Handle((*buckettest.Request).Serve)
			renewThrice()
			if way == "interrupted" {
				restore.kill()
				r.cli(args...)
				for name := range b.Objects() {
					if strings.Contains(name, "pin-") {
						t.Errorf("%s is left", name)
					}
				}
			} else {
				for name := range b.Objects() {
					if first[name] != nil && strings.Contains(name, "partition-") {
						t.Fatalf("%s has not been pruned", name)
					}
				}
				restore.thaw()
				d.must(restore.Wait())
			}
			for key, value := range then {
				if got := r.client.Get(r.ctx, key).Val(); got != value {
					t.Fatalf("%s is %q, and not %q", key, got, value)
				}
			}
		})
	}
}

func TestADatabaseThatARecoveryGaveUpIsAGapInItsArchive(t *testing.T) {
	d, dest := newDepot(t, testcluster.Options{Nodes: 3, Copies: 1, MinCopies: 1, Partitions: 1}), t.TempDir()
	d.must(gatewayApp(t, d.Cluster, 1).Set(d.ctx, "given up", 1, 0).Err())
	d.cli("move", "0", d.Node(0).Name)
	d.cli("move", "1", d.Node(2).Name)
	a := d.archive(dest)
	d.awaitMark()
	testcluster.KillAtOnce(d.Nodes()...)
	for _, n := range d.Nodes()[:2] {
		d.must(os.Remove(n.Dir + "/raft"))
	}
	d.must(d.Node(2).Wipe())
	eachNode(d.Nodes(), func(n *testcluster.Node) { d.must(n.Restart(d.ctx)) })
	d.cli("recover", "--yes", "--accept-torn", "--addr", d.Node(0).Addr)
	a.await("a recovery has given up the database")
	d.awaitMark()
	d.must(gatewayApp(t, d.Cluster, 1).Set(d.ctx, "new", 1, 0).Err())
	d.awaitMark()
	r := d.wantRestored(nil, dest)
	if keys := gatewayApp(t, r.Cluster, 1).Keys(r.ctx, "*").Val(); fmt.Sprint(keys) != "[new]" {
		t.Errorf("the database was restored with %q", keys)
	}
}

func TestAnArchiveFindsThatAnOlderObjectIsGone(t *testing.T) {
	spoilOlderObjects(t, os.Remove, "/snapshots/*/*/*/partition-*", "/records/*/*/*", "/marks/*/*/997-*")
}

func TestAnArchiveFindsThatAnOlderObjectIsDamaged(t *testing.T) {
	spoilOlderObjects(t, func(path string) error {
		content := succeeds(os.ReadFile(path))(t)
		content[len(content)/2]++
		return os.WriteFile(path, content, 0o600)
	}, "/snapshots/*/*/*/partition-*", "/records/*/*/*")
}

func spoilOlderObjects(t *testing.T, spoil func(path string) error, kinds ...string) {
	for _, kind := range kinds {
		d, dest := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.TempDir()
		a := d.archive(dest)
		for range 2 {
			d.set("seat", 1, 1, 16)
			d.awaitMark()
		}
		d.awaitMark()
		a.kill()
		paths := succeeds(filepath.Glob(dest + kind))(t)
		oldest := paths[len(paths)-1]
		d.must(spoil(oldest))
		a = d.archive(dest)
		a.await(filepath.Base(oldest))
		d.awaitMark()
		a.kill()
		d.wantRestored(d.saved, dest)
	}
}

func TestAnArchiveStoresMoreThanItsHistoryWhileItsFirstSnapshotsAreHeldUp(t *testing.T) {
	b := buckettest.Start(t)
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: shortHistory})
	begun, begin := context.WithCancel(d.ctx)
	held, release := context.WithCancel(d.ctx)
	defer release()
	b.Handle(func(r *buckettest.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.Name, "partition-") {
			begin()
			<-held.Done()
		}
		r.Serve()
	})
	a := d.archive(inBucket)
	<-begun.Done()
	for range 5 {
		d.set("{busy}", 1, 8, 1<<20)
		d.awaitLag(d.status().Consumers[0].Name, 0)
	}
	release()
	if d.awaitMark(); strings.Contains(a.said(), "has a gap") {
		t.Error("it had a gap")
	}
	d.wantRestored(d.saved, inBucket)
}

func TestAnArchiveOnAFullStorePrunesItself(t *testing.T) {
	b := buckettest.Start(t)
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 2})
	a := d.archive(inBucket, "--keep", "200ms")
	b.Handle(func(r *buckettest.Request) {
		if r.Method == http.MethodDelete && !strings.Contains(r.Name, "newest") {
			r.Answer(buckettest.Refusal(http.StatusForbidden, "AccessDenied"))
		} else {
			r.Serve()
		}
	})
	soon(t, "five renewals", func() bool {
		d.set("seat", 1, 1, 16)
		return strings.Count(a.said(), "taking snapshots") > 5
	})
	a.kill()
	// A restore that was given up has left a pin, which expires after the last mark that fitted.
	full := b.Objects()
	full[fmt.Sprintf("shop/snapshots/pin-1-%d-x", time.Now().Add(2*time.Second-24*time.Hour).UnixMilli())] = []byte{}
	b.PutBack(full)
	b.Handle(func(r *buckettest.Request) {
		if puts(r, "") && len(b.Objects()) >= len(full) {
			r.Answer(buckettest.Refusal(http.StatusForbidden, "QuotaExceeded"))
		} else {
			r.Serve()
		}
	})
	a = d.archive(inBucket, "--keep", "200ms")
	d.set("seat", 1, 1, 16)
	d.awaitMark()
	a.kill()
	d.wantRestored(d.saved, inBucket)
}
