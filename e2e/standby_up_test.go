package e2e_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/local"
	"example.com/baton/internal/cli/serve"
	"example.com/baton/internal/testing/testcluster"
)

func TestUpMakesTheEmptiedFirstRegionAStandby(t *testing.T) {
	const standbyOffset = 500
	offsets := []int{-1, serve.HTTPOffset - 1} // the gateway's
	for _, region := range []int{0, standbyOffset} {
		offsets = append(offsets, region, region+serve.PeerOffset, region+serve.HTTPOffset)
	}
	port, release, err := testcluster.ReservePorts(offsets...)
	noError(t, err)
	t.Cleanup(release)
	binary, dir, ctx := succeeds(testcluster.Build(false, ""))(t), t.TempDir(), t.Context()
	baton := func(args ...string) *exec.Cmd {
		cmd := exec.Command(binary, args...)
		cmd.Env = local.CleanEnv()
		return cmd
	}
	up := func() *local.Process {
		logs := t.TempDir()
		p := succeeds(local.Start(baton("up", "--standby", "--dir", dir, "--nodes=1", "--partitions=2", "--journal-size=128MiB", fmt.Sprint("--port=", port)), logs))(t)
		t.Cleanup(func() { _ = p.Terminate() })
		soon(t, "baton up to be ready", func() bool {
			said := string(local.LogTail(logs, 10))
			if !p.Running() {
				t.Fatal(said)
			}
			return strings.Contains(said, "ready:")
		})
		return p
	}
	promote := func(port int) {
		soon(t, "a promotion", func() bool { return baton("promote", fmt.Sprint("--addr=127.0.0.1:", port)).Run() == nil })
	}
	at := func(port int) *redis.Client {
		app := redis.NewClient(&redis.Options{Addr: fmt.Sprint("127.0.0.1:", port)})
		t.Cleanup(func() { _ = app.Close() })
		return app
	}

	first := up()
	promote(port + standbyOffset)
	noError(t, at(port+standbyOffset).Set(ctx, "seat", "sold", 0).Err())
	noError(t, first.Terminate())
	noError(t, os.RemoveAll(filepath.Join(dir, "n0")))
	up()
	promote(port)
	if got, err := at(port).Get(ctx, "seat").Result(); got != "sold" {
		t.Errorf("the seat is %q: %v", got, err)
	}
}
