package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"example.com/baton/internal/format"
)

// A Release is an earlier one.
type Release struct {
	Name   string
	Level  format.Level // the latest that it knows
	commit string
}

// The releases from which a running cluster can be upgraded.
var (
	OldestRelease = Release{"v0.4.0", format.Level4, "5083841048cc2424ecd2d463369e0c58d4b97f25"}
	Level4Release = Release{"v0.4.1", format.Level4, "e4f9a9eb77917caed733a5a85d035210a46b2bc1"} // the last that stops at that level
	LastRelease   = Release{"v0.5.0", format.Level5, "4f05419599e7a47692bc5651e6b75b931cba20b6"}
	Releases      = []Release{OldestRelease, Level4Release, LastRelease}
)

// RetiredRelease is the last whose cluster must be stopped for an upgrade to this one.
var RetiredRelease = Release{"v0.3.0", format.Level3, "1b2439f8cfaaf6fc1805ce48b2fd3bf01cc3fee5"}

// Build builds the release from the git history into the module's bin folder, unless it is there, and returns its path.
func (r Release) Build() (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	path := filepath.Join(root, "bin", "baton-"+r.Name)
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	source, err := os.MkdirTemp("", "baton-release-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	archive, aside := filepath.Join(source, "source.tar"), filepath.Join(root, "bin", filepath.Base(source))
	for _, args := range [][]string{
		{"git", "-C", root, "archive", "--output", archive, r.commit},
		{"tar", "-xf", archive},
		{"go", "build", "-buildvcs=false", "-trimpath", "-ldflags=-X main.release=" + r.Name, "-o", aside, "./cmd/baton"},
	} {
		cmd := exec.Command(args[0], args[1:]...)
		cmd.Dir = source
		if out, err := cmd.CombinedOutput(); err != nil {
			return "", fmt.Errorf("build baton %s from the git history: %w\n%s", r.Name, err, out)
		}
	}
	return path, os.Rename(aside, path)
}
