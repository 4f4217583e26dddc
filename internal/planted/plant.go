package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"example.com/baton/internal/overlay"
)

// bug is one mistake, and the checks that must notice it.
type bug struct {
	name  string
	edits []edit
	// test is the focused test, as package.Name. A bug without one is left to the simulator.
	test string
	// family is the kind of simulator run that meets the bug; "cluster" if empty.
	family string
	// symptom matches the simulator's complaint. A bug also changes timing, and a seed that
	// then stumbles on some other fault has not caught it.
	symptom string
	odds    odds
}

func (b *bug) familyName() string { return cmp.Or(b.family, "cluster") }

// odds says how readily the simulator catches a bug. Any edit to the server reshuffles what each
// seed does, so a bug is given many times the seeds that it needs on average.
type odds uint8

const (
	common odds = iota // every run demands a catch
	rare               // only a long run does
	unseen             // no search has caught it, so it is left to its test
)

// edit replaces text that occurs exactly once in a file under internal/.
type edit struct{ file, old, new string }

// sources returns the edited files by path.
func (b *bug) sources(root string) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range b.edits {
		path := filepath.Join(root, "internal", e.file)
		if files[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(text)
		}
		if n := strings.Count(files[path], e.old); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once: update %s in internal/planted/bugs.go", e.file, e.old, n, b.name)
		}
		files[path] = strings.Replace(files[path], e.old, e.new, 1)
	}
	return files, nil
}

// build is the module with one bug in it, or none. The source tree is never written to.
type build struct{ root, dir, overlay string }

func (b *bug) plant(root, scratch string) (*build, error) {
	files, err := b.sources(root)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(scratch, b.name)
	if err != nil {
		return nil, err
	}
	flag, err := overlay.Write(dir, files)
	return &build{root, dir, flag}, err
}

// compile runs go build or go test -c. It is a step of its own, so that a bug which does not
// compile is never taken for one that was caught.
func (b *build) compile(ctx context.Context, pkg string, verb ...string) (binary string, err error) {
	binary = filepath.Join(b.dir, filepath.Base(pkg))
	args := slices.Concat(verb, []string{"-tags=invariants", "-buildvcs=false", "-ldflags=-w", b.overlay, "-o", binary, pkg})
	if out, err := run(ctx, b.root, "go", args...); err != nil {
		return "", fmt.Errorf("compile %s: %w\n%s", pkg, err, out)
	}
	return binary, nil
}

func run(ctx context.Context, dir, program string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	return string(out), cmp.Or(ctx.Err(), err)
}
