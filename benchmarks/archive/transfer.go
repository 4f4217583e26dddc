package archive

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// restoredCopies is how many a restore makes of each partition.
const restoredCopies = 3

// backUp times a backup of the idle cluster, and then one under the steady load.
func (t *trial) backUp(ctx context.Context) error {
	idle, err := t.timeCLI(ctx, "backup", t.dir+"/backup")
	if err != nil {
		return err
	}
	limit, err := t.timeCopies(ctx, t.dir+"/backup", 1)
	if err != nil {
		return err
	}
	size, err := exec.CommandContext(ctx, "du", "-sh", t.dir+"/backup").Output()
	if err != nil {
		return err
	}
	var loaded float64
	var backingUp errgroup.Group
	running, finish := context.WithCancel(ctx)
	backingUp.Go(func() (err error) {
		defer finish()
		loaded, err = t.timeCLI(ctx, "backup", t.dir+"/loaded")
		return err
	})
	for running.Err() == nil && err == nil {
		_, err = t.load(ctx, *rate, *duration/2)
	}
	err = cmp.Or(backingUp.Wait(), err)
	t.note("%s in %.2f s idle, %.2f s under load; a copy takes %.2f", strings.Fields(string(size))[0], idle, loaded, limit)
	return err
}

func (t *trial) restore(ctx context.Context) (err error) {
	for _, n := range t.Nodes() {
		err = cmp.Or(err, n.Wipe())
	}
	for _, n := range t.Nodes() {
		err = cmp.Or(err, n.Restart(ctx))
	}
	if err != nil {
		return err
	}
	source := t.dir + "/backup"
	if t.archived {
		source = t.archive
	}
	took, err := t.timeCLI(ctx, "restore", source)
	if err != nil {
		return err
	}
	limit, err := t.timeCopies(ctx, source, restoredCopies)
	t.note("%.2f s; %d copies take %.2f", took, restoredCopies, limit)
	return err
}

func (t *trial) timeCLI(ctx context.Context, args ...string) (seconds float64, _ error) {
	began := time.Now()
	_, err := t.RunCLI(ctx, args...)
	return time.Since(began).Seconds(), err
}

// timeCopies measures the disk's limit, by copying a folder some times at once and syncing the copies.
func (t *trial) timeCopies(ctx context.Context, source string, copies int) (seconds float64, _ error) {
	dir, err := os.MkdirTemp(t.dir, "copies-")
	if err != nil {
		return 0, err
	}
	var copying errgroup.Group
	began := time.Now()
	for i := range copies {
		copying.Go(exec.CommandContext(ctx, "sh", "-c", `cp -r "$0" "$1" && find "$1" -exec sync {} +`, source, filepath.Join(dir, fmt.Sprint(i))).Run)
	}
	err = copying.Wait()
	return time.Since(began).Seconds(), err
}
