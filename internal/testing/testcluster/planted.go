package testcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"
)

// BuildPlanted builds ./cmd/baton at a path, with some of the faults or bugs of package planted.
func BuildPlanted(ctx context.Context, path string, names ...string) error {
	args := append([]string{"run", module + "/internal/testing/planted", "--build", path}, names...)
	if out, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("build with planted faults: %w\n%s", err, out)
	}
	return nil
}

// SlowDisk is the planted fault that WithSlowDisks needs.
const SlowDisk = "slow-disk"

// WithSlowDisks makes each sync of some nodes take so long, or until meanwhile returns.
func WithSlowDisks(nodes []*Node, each time.Duration, meanwhile func() error) (err error) {
	suffix := ".slow-" + rand.Text()
	for _, n := range nodes {
		err = errors.Join(err, os.Symlink(each.String(), n.Dir+suffix))
	}
	err = errors.Join(err, meanwhile())
	for _, n := range nodes {
		err = errors.Join(err, os.Remove(n.Dir+suffix))
	}
	return err
}
