package drill

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"example.com/baton/internal/overlay"
)

// A plant adds a fault to the program that no real host lets us cause from outside.
type plant struct {
	file, function string // under internal/
	first          string // the statement to start that function with
	source         string // a new file beside it
}

var plants = []plant{
	{"partition/txn.go", "func (c *Copy) Begin(", "c.plantedHang()", hangPlant},
	{"system/system.go", "func (*Host) Wall(", "if d := plantedSkew(); d != 0 { return time.Now().Round(0).Add(d) }", clockPlant},
}

// buildPlanted builds a program with the plants, in dir. The source tree is not touched.
func buildPlanted(dir string) (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "example.com/baton").Output()
	if err != nil {
		return "", fmt.Errorf("find the source: %w", err)
	}
	files := map[string]string{}
	for _, p := range plants {
		path := filepath.Join(strings.TrimSpace(string(root)), "internal", p.file)
		text, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		at := bytes.Index(text, []byte(p.function))
		if at < 0 {
			return "", fmt.Errorf("%s no longer has %q", p.file, p.function)
		}
		at += bytes.IndexByte(text[at:], '\n') + 1
		files[path] = string(slices.Insert(text, at, []byte(p.first+"\n")...))
		files[filepath.Join(filepath.Dir(path), "plant.go")] = p.source
	}
	flag, err := overlay.Write(dir, files)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "baton-planted")
	if out, err := exec.Command("go", "build", "-buildvcs=false", flag, "-o", program, "example.com/baton/cmd/baton").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build with plants: %w\n%s", err, out)
	}
	return program, nil
}
