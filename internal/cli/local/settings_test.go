package local

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"example.com/baton/internal/cli/serve"
	"example.com/baton/internal/cli/settings"
)

// prepare does what Up does before it starts a process, and remembers the settings.
func prepare(t *testing.T, dir, args string) (*Settings, error) {
	t.Helper()
	s, flags := new(Settings), pflag.NewFlagSet("", pflag.ContinueOnError)
	s.Declare(flags)
	if err := flags.Parse(append(strings.Fields(args), "--dir", dir)); err != nil {
		t.Fatal(err)
	}
	memory, err := settings.Load(flags)
	if err != nil {
		t.Fatal(err)
	}
	if err := s.complete(memory); err != nil {
		return nil, err
	}
	return s, memory.Save()
}

func TestResumeGivesNodesTheSameSettings(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("BATON_PASSWORD", "hunter2")
	first, err := prepare(t, dir, "--nodes 6 --port 100 --zones 3 --memory-limit 1GiB")
	if err != nil || slices.ContainsFunc(first.args(4), func(arg string) bool { return strings.Contains(arg, "hunter2") }) {
		t.Fatalf("an error, or a password among the arguments: %v", err)
	}
	t.Setenv("BATON_PASSWORD", "")
	resumed, err := prepare(t, dir, "--nodes 6")
	if err != nil {
		t.Fatal(err)
	}
	var node serve.Settings
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	node.Declare(flags)
	if err := flags.Parse(resumed.args(4)); err != nil {
		t.Fatal(err)
	}
	password, err := settings.Secret("password", node.PasswordFile)
	if node.Name != "n4" || node.Listen != "127.0.0.1:104" || node.Zone != "z1" || len(node.Join) != 6 ||
		node.NodesPerMachine != 6 || node.MemoryLimit != 1<<30 || password != "hunter2" {
		t.Errorf("got %+v, %q, %v", node, password, err)
	}
}

func TestResumeRefusesAnotherCluster(t *testing.T) {
	dir := t.TempDir()
	if _, err := prepare(t, dir, ""); err != nil {
		t.Fatal(err)
	}
	for _, args := range []string{"--nodes 2", "--nodes 5", "--partitions 8", "--min-copies 3", "--port 100", "--zones 2"} {
		if _, err := prepare(t, dir, args); err == nil || !strings.Contains(err.Error(), "created with "+strings.Fields(args)[0]) {
			t.Errorf("%s: got %v", args, err)
		}
	}
	if err := os.WriteFile(filepath.Join(dir, createdFile), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := prepare(t, dir, ""); err == nil || !strings.Contains(err.Error(), "gone or empty") {
		t.Errorf("with every node's folder gone: got %v", err)
	}
}
