package testcluster

import (
	"context"
	"fmt"
	"os/exec"
)

// BuildPlanted builds ./cmd/baton at a path, with some of the faults or bugs of package planted.
func BuildPlanted(ctx context.Context, path string, names ...string) error {
	args := append([]string{"run", module + "/internal/testing/planted", "--build", path}, names...)
	if out, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("build with planted faults: %w\n%s", err, out)
	}
	return nil
}
