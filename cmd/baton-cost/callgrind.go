package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// These requests are from callgrind.h.
const toggleCollecting, startInstrumenting, stopInstrumenting = 0x43540002, 0x43540004, 0x43540005

// tell does nothing without valgrind.
func tell(request uint64) { clientRequest(&[6]uint64{request}) }

// count runs a case in a copy of this program, under callgrind.
func count(ctx context.Context, c costCase, seed uint64) (profile, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "baton-cost")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "counts")
	cmd := exec.CommandContext(ctx, "valgrind", "--quiet", "--tool=callgrind", "--instr-atstart=no", "--collect-atstart=no",
		"--separate-callers=28", "--dump-line=no", "--callgrind-out-file="+path, self, "--inside", c.name(), "--seed", fmt.Sprint(seed))
	cmd.Env = append(os.Environ(), "GODEBUG=asyncpreemptoff=1", "GOMAXPROCS=1") // a signal would add instructions
	if out, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", c, err, out)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p := profile{}
	for stack, instructions := range ownCosts(string(text)) {
		p.add(c.stages(), strings.Split(stack, "'"), float64(instructions)/float64(c.counted*c.operations))
	}
	if len(p) == 0 {
		return nil, errors.New("callgrind has counted nothing: the meter needs amd64, and a build that names its functions")
	}
	return p, nil
}

// ownCosts returns the instructions that each function ran itself, by its stack. That is innermost first, with
// apostrophes between. The form is in the valgrind manual, under "Callgrind Format Specification".
func ownCosts(text string) map[string]int {
	names, costs := map[string]string{}, map[string]int{}
	stack, ofCall := "", false
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		switch field, value, _ := strings.Cut(line, "="); {
		case field == "fn" || field == "cfn":
			id, name, named := strings.Cut(value, " ") // only its first mention has the name
			if named {
				names[id] = name
			}
			if field == "fn" {
				stack = names[id]
			}
		case field == "calls":
			ofCall = true // so the next line has the callee's cost
		case strings.IndexAny(line, "0123456789+-*") == 0:
			_, figure, _ := strings.Cut(line, " ")
			if n, _ := strconv.Atoi(figure); !ofCall && n > 0 {
				costs[stack] += n
			}
			ofCall = false
		}
	}
	return costs
}
