package testcluster

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

type buildKey struct {
	race bool
	tags string
}

var builds sync.Map // a buildKey → the func that builds it once

// Build builds ./cmd/baton into the module's bin folder, once in each process, and returns its path.
// The file is named after its contents, so a process that builds other source does not replace it,
// and a restarted node is the program that it was.
//
// scripts/test runs hundreds of processes, so it builds the plain program once, and names it in BATON_TEST_PROGRAM.
func Build(race bool, tags string) (string, error) {
	if built := os.Getenv("BATON_TEST_PROGRAM"); built != "" && !race && tags == "" {
		return built, nil
	}
	once, _ := builds.LoadOrStore(buildKey{race, tags}, sync.OnceValues(func() (string, error) { return build(race, tags) }))
	return once.(func() (string, error))()
}

const module = "example.com/baton"

func moduleRoot() (string, error) {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return "", fmt.Errorf("find the source of %s: %w", module, err)
	}
	return strings.TrimSpace(string(out)), nil
}

func build(race bool, tags string) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	aside := filepath.Join(root, "bin", "building-"+rand.Text()) // processes in other namespaces may have this one's id
	cmd := exec.Command("go", "build", fmt.Sprintf("-race=%t", race), "-tags="+tags, "-buildvcs=false", "-o", aside, module+"/cmd/baton")
	cmd.Dir = root // the caller may be in another module
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build baton: %w\n%s", err, out)
	}
	program, err := os.ReadFile(aside)
	if err != nil {
		return "", err
	}
	sum := sha256.Sum256(program)
	path := filepath.Join(root, "bin", fmt.Sprintf("baton-test-%x", sum[:8]))
	return path, os.Rename(aside, path)
}
