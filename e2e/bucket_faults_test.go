package e2e_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/cli/backup"
	"example.com/baton/internal/cli/objects/buckettest"
	"example.com/baton/internal/testing/testcluster"
)

const inBucket = "s3://backups/shop"

func puts(r *buckettest.Request, part string) bool {
	return r.Method == http.MethodPut && strings.Contains(r.Name, part)
}

// holdFirst gives the test the first request of some kind, and does not answer it. That request's connection stays open.
func holdFirst(b *buckettest.Bucket, wanted func(*buckettest.Request) bool) <-chan *buckettest.Request {
	held := make(chan *buckettest.Request, 1)
	var found atomic.Bool
	b.Handle(func(r *buckettest.Request) {
		if !wanted(r) || found.Swap(true) {
			r.Serve()
			return
		}
		held <- r
		<-r.Context().Done()
	})
	return held
}

func (d *depot) startBackup(ctx context.Context) <-chan error {
	end := make(chan error, 1)
	go func() {
		_, err := backup.Take(ctx, d.Client(), inBucket, 8, new(backup.Progress))
		end <- err
	}()
	return end
}

func TestAnUploadThatLandsLateSpoilsNothing(t *testing.T) {
	for name, start := range map[string]func(*depot) (finish func()){
		"backup": func(d *depot) func() {
			end := d.startBackup(d.ctx)
			return func() { d.must(<-end) }
		},
		"archive": func(d *depot) func() {
			d.archive(inBucket)
			return d.awaitMark
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := buckettest.Start(t)
			d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 4})
			d.set("seat", 100, 100, 16)
			held := holdFirst(b, func(r *buckettest.Request) bool { return puts(r, "partition-00001") })
			finish := start(d)
			late := <-held
			d.Named(d.status().Partitions[1].Active).Kill()
			finish()
			late.Apply()
			d.wantRestored(d.saved, inBucket)
		})
	}
}

func TestOnlyOneOfTwoBackupsGetsABucketsPath(t *testing.T) {
	b := buckettest.Start(t)
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	var requests atomic.Int64
	var bothListed sync.WaitGroup
	bothListed.Add(2)
	b.Handle(func(r *buckettest.Request) {
		reply := r.Apply()
		if requests.Add(1) <= 2 {
			bothListed.Done()
			bothListed.Wait()
		}
		r.Answer(reply)
	})
	first, second := d.startBackup(d.ctx), d.startBackup(d.ctx)
	if x, y := <-first, <-second; (x == nil) == (y == nil) || !strings.Contains(fmt.Sprint(x, y), "not empty") {
		t.Fatalf("they ended with %v and %v", x, y)
	}
	d.cli("backup", inBucket, "--verify")
}

func TestAManifestInDoubtKeepsItsPlace(t *testing.T) {
	b := buckettest.Start(t)
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	held := holdFirst(b, func(r *buckettest.Request) bool { return puts(r, "manifest") })
	ctx, interrupt := context.WithCancel(d.ctx)
	end := d.startBackup(ctx)
	late := <-held
	interrupt()
	saying(t, <-end, "files are left")
	d.refuses("not empty", "backup", inBucket)
	late.Apply()
	d.cli("backup", inBucket, "--verify")
}

func TestAFailedBackupLeavesASlowBucketEmptyOrSaysSo(t *testing.T) {
	b := buckettest.Start(t)
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 128})
	denied := buckettest.Refusal(http.StatusForbidden, "AccessDenied")
	var mayDelete atomic.Bool
	b.Handle(func(r *buckettest.Request) {
		switch deletes := r.Method == http.MethodDelete; {
		case puts(r, "partition-00127"), deletes && !mayDelete.Load():
			r.Answer(denied)
		case deletes:
			time.Sleep(100 * time.Millisecond)
			fallthrough
		default:
			r.Serve()
		}
	})
	mayDelete.Store(true)
	d.refuses("AccessDenied", "backup", inBucket, "--parallel", "1")
	if left := len(b.Objects()); left > 0 {
		t.Fatalf("%d objects are left", left)
	}
	mayDelete.Store(false)
	d.refuses("files are left", "backup", inBucket)
}

func TestARestoreByWayOfABucketCanBeRunAgain(t *testing.T) {
	b := buckettest.Start(t)
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	dir := d.backUp()
	d.set("seat", 100, 100, 16)
	app := gatewayApp(t, d.Cluster, 0)
	moment := succeeds(app.Time(d.ctx).Result())(t).Add(50 * time.Millisecond)
	soon(t, "the moment", func() bool { return app.Time(d.ctx).Val().After(moment.Add(quietAround)) })
	args := []string{dir, "--from", d.Addrs()[0], "--at", fmt.Sprint(moment.UnixMilli()), "--into", inBucket}
	held := holdFirst(b, func(r *buckettest.Request) bool { return puts(r, "manifest") })
	killed := d.Command(d.ctx, append([]string{"restore", "--dry-run"}, args...)...)
	d.must(killed.Start())
	<-held
	_, _ = killed.Process.Kill(), killed.Wait()
	d.cli(append([]string{"restore", "--dry-run"}, args...)...)
	d.wantRestored(d.saved, args...)
}
