package client_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestImportingTheLibraryAddsNoOtherModule(t *testing.T) {
	library, err := filepath.Abs("../library")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	program := "package main\n\nimport (\n_ \"example.com/baton/changes\"\n_ \"example.com/baton/client\"\n)\n\nfunc main() {}\n"
	if err := os.WriteFile(filepath.Join(dir, "main.go"), []byte(program), 0o600); err != nil {
		t.Fatal(err)
	}
	goCommand := func(args ...string) string {
		cmd := exec.CommandContext(t.Context(), "go", args...)
		cmd.Dir, cmd.Env = dir, append(cmd.Environ(), "GOPROXY=off", "GOWORK=off")
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("go %v: %v\n%s", args, err, out)
		}
		return string(out)
	}
	goCommand("mod", "init", "program")
	goCommand("mod", "edit", "-require", "example.com/baton@v0.0.0", "-replace", "example.com/baton="+library)
	goCommand("mod", "tidy")
	goCommand("build")
	if modules := goCommand("list", "-m", "all"); strings.Count(modules, "\n") != 2 {
		t.Errorf("the program's modules are:\n%s", modules)
	}
}
