//go:build interop

package e2e_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

// startBucket runs SeaweedFS with the bucket "backups", and points this process and its children at it, and at nothing else.
func startBucket(t *testing.T) *os.Process {
	dir := t.TempDir()
	args := []string{"server", "-s3", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-s3.port.iceberg=0", "-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0"}
	var addr string
	for _, flag := range []string{"master.port", "volume.port", "filer.port", "s3.port"} {
		port, release, err := testcluster.ReservePorts(0, 1)
		noError(t, err)
		t.Cleanup(release)
		args, addr = append(args, fmt.Sprintf("-%s=%d", flag, port), fmt.Sprintf("-%s.grpc=%d", flag, port+1)), fmt.Sprint("127.0.0.1:", port)
	}
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "baton", "AWS_SECRET_ACCESS_KEY": "open sesame", "AWS_SESSION_TOKEN": "", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ENDPOINT_URL_S3": "http://" + addr, "AWS_REGION": "us-east-1",
	} {
		t.Setenv(name, value)
	}
	weed := exec.CommandContext(t.Context(), "weed", args...)
	weed.Dir = dir
	noError(t, weed.Start())
	t.Cleanup(func() { _ = weed.Wait() })
	s3 := succeeds(minio.New(addr, &minio.Options{Creds: credentials.NewStaticV4("baton", "open sesame", ""), Region: "us-east-1"}))(t)
	soon(t, "the bucket is made", func() bool { return s3.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) == nil })
	store := succeeds(objects.Open("s3://backups"))(t)
	soon(t, "it takes objects", func() bool { return objects.Write(t.Context(), store, "first", make([]byte, 1<<20)) == nil })
	return weed.Process
}

func TestBuckets(t *testing.T) {
	weed := startBucket(t)
	t.Run("are like folders", func(t *testing.T) {
		checkStore(t, t.TempDir())
		checkStore(t, "s3://backups/objects")
	})
	t.Run("outlive a cluster", func(t *testing.T) {
		destroyAndRestore(t, "s3://backups/shop", func(d *depot) {
			d.must(weed.Signal(syscall.SIGSTOP))
			d.awaitOldMark()
			d.must(weed.Signal(syscall.SIGCONT))
		})
	})
	t.Run("take a backup", func(t *testing.T) {
		d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
		d.set("cart", 40, 40, 1<<20) // so it is sent in parts
		d.cli("backup", "s3://backups/monday?sse=s3")
		d.refuses("not empty", "backup", "s3://backups/monday")
		d.refuses("does not exist", "archive", "s3://absent/shop")
		d.wantRestored(d.saved, "s3://backups/monday")
		store := succeeds(objects.Open("s3://backups/monday"))(t)
		var snapshot string
		for name, err := range store.List(d.ctx, "", "") {
			if d.must(err); name != "manifest" {
				d.must(store.Delete(d.ctx, name))
			}
			if strings.Contains(name, "partition-00000") {
				snapshot = name
			}
		}
		d.refuses(store.Path(snapshot)+": file does not exist", "backup", "s3://backups/monday", "--verify")
	})
}

// checkStore lists more objects than fit in a page.
func checkStore(t *testing.T, dest string) {
	ctx, store := t.Context(), succeeds(objects.Open(dest))(t)
	var names []string
	var group errgroup.Group
	group.SetLimit(16)
	for i := range 1100 {
		name := fmt.Sprintf("a/%02d/%02d", i/100, i%100)
		names = append(names, name)
		group.Go(func() error { return objects.Write(ctx, store, name, []byte(name)) })
	}
	noError(t, group.Wait())
	noError(t, errors.Join(store.Delete(ctx, names[50]), store.Delete(ctx, names[50])))
	if _, err := objects.Read(ctx, store, names[50]); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a deleted object gives %v", err)
	}
	var listed []string
	for name, err := range store.List(ctx, "a/", names[49]) {
		noError(t, err)
		listed = append(listed, name)
	}
	if !slices.Equal(listed, names[51:]) {
		t.Errorf("%s lists %d names, and not the %d in order", dest, len(listed), len(names[51:]))
	}
}

func TestAnArchiveWaitsOutAFullStore(t *testing.T) {
	disk := t.TempDir()
	noError(t, syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=64m"))
	t.Cleanup(func() { _ = syscall.Unmount(disk, syscall.MNT_DETACH) })
	destroyAndRestore(t, disk+"/archive", func(d *depot) {
		saying(t, os.WriteFile(disk+"/filler", make([]byte, 64<<20), 0o600), "no space")
		d.awaitOldMark()
		d.must(os.Remove(disk + "/filler"))
	})
}

func (d *depot) awaitOldMark() {
	d.await("the newest mark grows old", func(s *admin.Status) bool { return len(s.Archives) == 1 && s.Archives[0].AgeSeconds > 3 })
}
