package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// wrapped returns a program that is baton, but runs nodes and gateways by a line of shell. In it, "$@" is their command.
func wrapped(t *testing.T, line string) string {
	path := filepath.Join(t.TempDir(), "baton")
	script := fmt.Sprintf("#!/bin/bash\nset -- %q \"$@\"\ncase $2 in serve | gateway) %s ;; *) exec \"$@\" ;; esac\n", succeeds(testcluster.Build(false, ""))(t), line)
	noError(t, os.WriteFile(path, []byte(script), 0o700))
	return path
}

func TestAFailoverNeedsNoReaderOfTheLogs(t *testing.T) {
	for _, fault := range []string{"stalled", "gone"} {
		t.Run(fault, func(t *testing.T) {
			pipe := filepath.Join(t.TempDir(), "log")
			noError(t, syscall.Mkfifo(pipe, 0o600))
			ends := succeeds(syscall.Open(pipe, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0))(t)
			c := testcluster.New(t, testcluster.Options{Nodes: 4, Partitions: 8, Binary: wrapped(t, fmt.Sprintf(`exec "$@" 2>%q`, pipe))})
			if fault == "gone" {
				noError(t, syscall.Close(ends))
			} else {
				defer syscall.Close(ends)
				for err := error(nil); err == nil; {
					_, err = syscall.Write(ends, []byte{'\n'})
				}
			}

			c.Node(0).Kill()
			app := appOf(t, c)
			for i := range 32 {
				soon(t, "a write", func() bool { return app.Set(t.Context(), fmt.Sprint("key", i), i, 0).Err() == nil })
			}
			wire.Dial(t, c.Node(1).Addr, 2).Want("+PONG", "PING")
			noError(t, c.Node(1).Terminate())
		})
	}
}

func TestAReloadStartsNoProcess(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1})
	children := func() (n int) {
		for _, path := range succeeds(filepath.Glob("/proc/[0-9]*/status"))(t) {
			status, _ := os.ReadFile(path) // a process may have ended
			n += strings.Count(string(status), fmt.Sprintf("\nPPid:\t%d\n", c.Node(0).Pid()))
		}
		return n
	}
	before := children()
	noError(t, syscall.Kill(c.Node(0).Pid(), syscall.SIGHUP))
	soon(t, "the reload", func() bool { return strings.Contains(c.Logs(10), "reloaded") })
	if after := children(); after != before {
		t.Errorf("the node had %d child processes, and has %d after a reload", before, after)
	}
}
