//go:build interop

package e2e_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"example.com/baton/internal/testing/testcluster"
)

// systemCalls expands systemd's names for groups of calls.
func systemCalls(t *testing.T, names ...string) (calls []string) {
	for _, name := range names {
		if name[0] != '@' {
			calls = append(calls, name)
			continue
		}
		members := regexp.MustCompile(`(?m)^ +[@\w-]+$`).FindAllString(shellIn(t, ".", "systemd-analyze syscall-filter --no-pager "+name), -1)
		calls = append(calls, systemCalls(t, strings.Fields(strings.Join(members, ""))...)...)
	}
	return calls
}

func TestNodesMakeOnlyTheSystemCallsThatTheirUnitAllows(t *testing.T) {
	filter := regexp.MustCompile(`(?m)^SystemCallFilter=(.*)`).FindStringSubmatch(textOf(t, "../packaging/baton.service"))[1]
	allowed, traces := systemCalls(t, strings.Fields("@default "+filter)...), t.TempDir()
	// Of the allowed calls only bind is traced, which shows that the tracing works.
	others := strings.Replace("!?"+strings.Join(allowed, ",?"), ",?bind,", ",", 1)
	strace := fmt.Sprintf(`exec strace -D -f -qq --seccomp-bpf -e signal=none -e 'trace=%s' -o %q/$$ "$@"`, others, traces)
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 4, Binary: wrapped(t, strace)})
	app, value := appOf(t, c), strings.Repeat("x", 1<<20)
	for i := range 40 {
		noError(t, app.Set(t.Context(), fmt.Sprint("key", i), value, 0).Err())
	}
	operate(t, c).cli("backup", filepath.Join(t.TempDir(), "backup"))
	operate(t, c).cli("scrub")
	noError(t, syscall.Kill(c.Node(0).Pid(), syscall.SIGHUP))
	soon(t, "the reload", func() bool { return strings.Contains(c.Logs(10), "reloaded") })
	noError(t, c.Node(0).Terminate())
	noError(t, c.Node(0).Restart(t.Context()))
	noError(t, c.WaitHealthy(t.Context()))

	made := map[string]bool{}
	for _, path := range succeeds(filepath.Glob(filepath.Join(traces, "*")))(t) {
		for _, call := range regexp.MustCompile(`(?m)^\d+ +(\w+)\(`).FindAllStringSubmatch(textOf(t, path), -1) {
			made[call[1]] = true
		}
	}
	if len(made) != 1 || !made["bind"] {
		t.Errorf("want only bind among the calls traced: %v", made)
	}
}
