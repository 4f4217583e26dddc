//go:build amd64 || arm64

package system

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The heir is stopped, so whatever happens at the kill has not waited for the memory to be freed.
func TestAKilledProcessClosesItsFilesBeforeItsMemoryIsFreed(t *testing.T) {
	if os.Getenv("BATON_TEST_HEIR") != "" {
		fmt.Println(LeaveMemoryToHeir())
		time.Sleep(time.Minute)
	}
	process := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	process.Env = append(os.Environ(), "BATON_TEST_HEIR=1")
	output, err := process.StdoutPipe()
	if err != nil || process.Start() != nil {
		t.Fatal("cannot start a process: ", err)
	}
	var result string
	if _, err := fmt.Fscanln(output, &result); err != nil || result != "<nil>" {
		t.Fatalf("it said %q: %v", result, err)
	}
	heir := childOf(t, process.Process.Pid)
	await := func(what string, done func(status string) bool) {
		for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", heir))
			if done(string(status)) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("the heir does not %s: %s", what, status)
			}
		}
	}
	await("sleep in a session of its own", func(s string) bool { return strings.Contains(s, fmt.Sprintf("NSsid:\t%d", heir)) })
	_ = syscall.Kill(heir, syscall.SIGSTOP)
	await("stop", func(s string) bool { return strings.Contains(s, "stopped") })

	_ = process.Process.Kill()
	if _, err := io.Copy(io.Discard, output); err != nil { // which ends only if the heir holds no copy of that file
		t.Error(err)
	}
	_ = process.Wait()
	await("hold the memory", func(s string) bool { return strings.Contains(s, "VmRSS") })
	_ = syscall.Kill(heir, syscall.SIGCONT)
	await("exit", func(s string) bool { return !strings.Contains(s, "VmRSS") })
}

func childOf(t *testing.T, parent int) int {
	paths, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range paths {
		if status, _ := os.ReadFile(path); strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", parent)) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			return pid
		}
	}
	t.Fatal("the process has no heir")
	return 0
}
