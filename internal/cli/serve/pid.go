package serve

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

func pidPath(dir string) string { return filepath.Join(dir, "pid") }

func writePid(dir string) error {
	path := pidPath(dir)
	_ = os.Remove(path) // on a full disk this makes the room, or at least leaves no stale id
	if err := os.WriteFile(path+".new", fmt.Appendln(nil, os.Getpid()), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// ReadPid returns the id of the process that last served dir, or zero if it stopped cleanly.
func ReadPid(dir string) int {
	text, _ := os.ReadFile(pidPath(dir))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return max(pid, 0)
}
