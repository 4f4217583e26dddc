package drill

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"example.com/baton/internal/testing/overlay"
)

// A plant adds a fault to the program that no real host lets us cause from outside.
type plant struct {
	file     string // under internal/
	function string // its first line
	first    string // the statement to start that function with
	source   string // a new file beside it
}

var plants = []plant{
	{"replica/partition/txn.go", "func (c *Copy) Begin(t *Txn, slot int, writes bool, r *Request) Verdict {", "c.plantedHang()", hangPlant},
	{"platform/system/system.go", "func (*Host) Wall() time.Time {", "if d := plantedSkew(); d != 0 { return time.Now().Round(0).Add(d) }", clockPlant},
}

func plantedSources(root string) (overlay.Files, error) {
	files := overlay.Files{}
	for _, p := range plants {
		path := filepath.Join(root, "internal", p.file)
		if err := files.Replace(path, p.function, p.function+"\n"+p.first); err != nil {
			return nil, fmt.Errorf("update internal/testing/drill/plant.go: %w", err)
		}
		files[filepath.Join(filepath.Dir(path), "plant.go")] = p.source
	}
	return files, nil
}

// buildPlanted builds a program with the plants, in dir. The source tree is not touched.
func buildPlanted(dir string) (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "example.com/baton").Output()
	if err != nil {
		return "", fmt.Errorf("find the source: %w", err)
	}
	files, err := plantedSources(strings.TrimSpace(string(root)))
	if err != nil {
		return "", err
	}
	flag, err := files.Write(dir)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "baton-planted")
	if out, err := exec.Command("go", "build", "-buildvcs=false", flag, "-o", program, "example.com/baton/cmd/baton").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build with plants: %w\n%s", err, out)
	}
	return program, nil
}
