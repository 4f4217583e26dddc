package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

var builds sync.Map // a binary's name → the func that builds it once

// Build builds ./cmd/baton into the module's bin folder, once in each process,
// and returns its path.
func Build(race bool, tags string) (string, error) {
	name := "baton-test"
	if race {
		name += "-race"
	}
	if tags != "" {
		name += "-" + tags
	}
	once, _ := builds.LoadOrStore(name, sync.OnceValues(func() (string, error) { return build(name, race, tags) }))
	return once.(func() (string, error))()
}

func build(name string, race bool, tags string) (string, error) {
	const module = "example.com/baton"
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return "", fmt.Errorf("find the source of %s: %w", module, err)
	}
	// Other test processes may be building or running the same file, so swap it in whole.
	path := filepath.Join(strings.TrimSpace(string(root)), "bin", name)
	aside := fmt.Sprintf("%s.%d", path, os.Getpid())
	cmd := exec.Command("go", "build", fmt.Sprintf("-race=%t", race), "-tags="+tags, "-buildvcs=false", "-o", aside, module+"/cmd/baton")
	cmd.Dir = strings.TrimSpace(string(root)) // the caller may be in another module
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build baton: %w\n%s", err, out)
	}
	return path, os.Rename(aside, path)
}
